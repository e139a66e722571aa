"""A store whose running leader has a bad record of an erasure, which no check has noticed yet."""

import re
import sys
from concurrent.futures import ThreadPoolExecutor

from rig.cluster import pb, wait
from rig.store_members import MEMBERS, Stores

ERASURE = b"t\n\5key-2"


class BadErasure(Stores):
    # A joiner answers to this name before it lets clients in.
    status_name = "baton-store-admin"

    def ask(self, member, method, request):
        return wait(lambda: self.store_call(self.addresses()[MEMBERS.index(member)], method, request), 60)

    def leader(self):
        return wait(lambda: next((each for each in MEMBERS if (self.status(each) or {}).get("leads")), None), 30)

    def erase_a_key(self, member, earlier_writes):
        with ThreadPoolExecutor(16) as pool:  # The leader then sends a snapshot to a member that lacks these.
            list(pool.map(lambda _: self.ask(member, "KV/Put", pb(f1="age")), range(earlier_writes)))
        for key in ("key-2", "key-3"):
            assert self.ask(member, "KV/Put", pb(f1=key, f2="confirmed"))
        assert self.ask(member, "KV/DeleteRange", pb(f1="key-2"))

    def spoil_the_erasure(self, leader):
        """Turns key-2 into key-3, unless --control is given."""
        path = self.data(leader) + "/live/member/snap/db"
        assert wait(lambda: ERASURE in open(path, "rb").read(), 30)
        if "--control" not in sys.argv:
            with open(path, "r+b") as database:
                for found in re.finditer(ERASURE, database.read()):
                    database.seek(found.end() - 1)
                    database.write(b"3")

    def prepare(self):
        """Returns the leader, and the first other member, which is stopped."""
        self.await_members()
        self.cut_power("controller-0")
        self.erase_a_key("store-0", 10200)
        leader = self.leader()
        joiner = next(each for each in MEMBERS if each != leader)
        self.cut_power(joiner)
        self.spoil_the_erasure(leader)
        return leader, joiner

    def all_have_the_other_key(self):
        self.await_members(seconds=90)
        return all(b"confirmed" in self.ask(member, "KV/Range", pb(f1="key-3")) for member in MEMBERS)
