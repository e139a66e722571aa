"""A store whose running leader has a bad record of an erasure, which no check has noticed yet."""

import os
import re
import shutil
import signal
import sys
import time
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

    def put_keys(self, member, earlier_writes):
        with ThreadPoolExecutor(16) as pool:  # The leader then sends a snapshot to a member that lacks these.
            list(pool.map(lambda _: self.ask(member, "KV/Put", pb(f1="age")), range(earlier_writes)))
        for key in ("key-2", "key-3"):
            assert self.ask(member, "KV/Put", pb(f1=key, f2="confirmed"))

    def erase_a_key(self, member, earlier_writes):
        self.put_keys(member, earlier_writes)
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

    def lose_the_leader_while_one_joins(self, then_erase=()):
        """The third member's database has yet to take in the erasure. Returns the joiner, unless it waits."""
        self.await_members()
        self.cut_power("controller-0")
        self.put_keys("store-0", 10200)
        leader = self.leader()
        joiner, third = (each for each in MEMBERS if each != leader)
        database = self.data(third) + "/live/member/snap/db"
        assert wait(lambda: b"key-3" in open(database, "rb").read(), 30)
        time.sleep(1)
        before_the_erasure = open(database, "rb").read()
        assert self.ask(leader, "KV/DeleteRange", pb(f1="key-2"))
        self.cut_power(joiner)
        self.spoil_the_erasure(leader)
        self.start(joiner)
        supervisor, deadline = self.program(joiner)["pid"], time.monotonic() + 60
        while not self.etcd_pid(joiner):
            assert time.monotonic() < deadline, "the member has not joined"
            time.sleep(0.001)
        os.kill(supervisor, signal.SIGSTOP)
        self.await_members()
        time.sleep(1)
        self.cut_power(third)
        assert self.ask(leader, "KV/Put", pb(f1="last", f2="on two disks"))
        for key in then_erase:
            assert self.ask(leader, "KV/DeleteRange", pb(f1=key))
        time.sleep(1)
        self.cut_power(leader, joiner)
        shutil.rmtree(self.data(leader))
        if "--control" not in sys.argv:
            with open(database, "wb") as file:
                file.write(before_the_erasure)
        self.start(*MEMBERS)
        # The third member's log may show the copy to be damaged. Otherwise nothing bears it out.
        is_refuted = lambda: self.log(joiner, "has other keys") and self.log(third, "only a minority")
        waits = lambda: is_refuted() or self.log(joiner, "no other disk is recent enough")
        ended = wait(lambda: waits() or self.status(joiner), 60)
        for member in (joiner, third):
            print(*self.log(member, '"message"')[-8:], sep="\n")
        assert ended, "the store neither serves nor says that it waits"
        return None if waits() else joiner

    def two_join_unchecked(self, with_empty_disks=False):
        """store-0 and then store-1 catch up, and their supervisors are left paused. key-2 is erased while the first is down."""
        assert wait(lambda: all(self.log(member, '"message":"serving"') for member in MEMBERS), 60)
        self.cut_power("controller-0")
        self.put_keys("store-0", 10200)
        time.sleep(1)
        self.cut_power("store-0")
        assert self.ask("store-1", "KV/DeleteRange", pb(f1="key-2"))
        assert wait(lambda: ERASURE in open(self.data("store-1") + "/live/member/snap/db", "rb").read(), 30)
        for member in MEMBERS[:2]:
            if member != "store-0":
                self.cut_power(member)
            if with_empty_disks:
                shutil.rmtree(self.data(member))
            self.start(member)
            deadline = time.monotonic() + 60
            while not self.etcd_pid(member):
                assert time.monotonic() < deadline, "the member has not joined"
                time.sleep(0.001)
            os.kill(self.program(member)["pid"], signal.SIGSTOP)
            self.await_members()
            time.sleep(1)

    def has(self, member, key, value):
        return value in self.ask(member, "KV/Range", pb(f1=key))

    def all_have_the_other_key(self):
        self.await_members(seconds=90)
        return all(b"confirmed" in self.ask(member, "KV/Range", pb(f1="key-3")) for member in MEMBERS)
