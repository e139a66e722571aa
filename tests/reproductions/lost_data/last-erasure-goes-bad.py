"""The store's last write erases a key, and a member then joins from a snapshot, so its log lacks the erasure. The power fails, and
one bit turns the key in that member's record of the erasure into another key that exists. The member founds the store, and the wrong
key is gone. With --control one more write follows the erasure, and the same damage is noticed. Needs python3-grpcio."""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

from rig.cluster import finish, pb, wait
from rig.store_members import MEMBERS, Stores


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        c.cut_power("controller-0")
        call = lambda method, request: wait(lambda: c.store_call(c.addresses()[1], method, request), 30)
        with ThreadPoolExecutor(16) as pool:  # The leader then sends a joiner a snapshot.
            list(pool.map(lambda _: call("KV/Put", pb(f1="age")), range(10200)))
        for key in ("key-2", "key-3"):
            assert call("KV/Put", pb(f1=key, f2="confirmed"))
        assert call("KV/DeleteRange", pb(f1="key-2"))
        if "--control" in sys.argv:
            assert call("KV/Put", pb(f1="age"))
        c.cut_power("store-0")
        c.start("store-0")
        c.await_members()
        assert wait(lambda: not os.path.exists(c.data("store-0") + "/settled-commit"), 30)
        assert wait(lambda: len({(c.status(member) or {}).get("index") for member in MEMBERS}) == 1, 30)
        c.cut_power(*MEMBERS)
        database = c.data("store-0") + "/live/member/snap/db"
        contents = open(database, "rb").read()
        assert b"t\n\5key-2" in contents
        open(database, "wb").write(contents.replace(b"t\n\5key-2", b"t\n\5key-3"))
        c.start(*MEMBERS)
        c.await_members()
        return b"confirmed" not in call("KV/Range", pb(f1="key-3"))


finish(main)
