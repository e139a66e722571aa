"""A member joins from a snapshot, so its log is short. A key is put, and then changed on the condition that nobody else has. The power
fails, and that member's index of applied entries goes bad, so it is too low by both writes. The check against the log takes them for
harmless repeats. The member founds the store and applies them again: the put gets a new revision, so the condition fails, and the key
has its older value. With --control no index goes bad. Needs python3-grpcio."""

import os
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig.cluster import finish, pb, unpb, wait
from rig.store_members import MEMBERS, Stores


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        c.cut_power("controller-0")
        call = lambda method, request: wait(lambda: c.store_call(c.addresses()[1], method, request), 30)
        with ThreadPoolExecutor(16) as pool:  # The leader then sends a joiner a snapshot.
            list(pool.map(lambda _: call("KV/Put", pb(f1="age")), range(10200)))
        c.cut_power("store-0")
        c.start("store-0")
        c.await_members()
        assert wait(lambda: not os.path.exists(c.data("store-0") + "/settled-commit"), 30)
        before = wait(lambda: c.status("store-1"), 30)["index"]
        revision = unpb(unpb(call("KV/Put", pb(f1="key", f2="older")))[1])[3]
        swap = pb(f1=pb(f2=2, f3="key", f6=revision), f2=pb(f2=pb(f1="key", f2="confirmed")))
        assert unpb(call("KV/Txn", swap)).get(2), "the condition failed"
        database = c.data("store-0") + "/live/member/snap/db"
        assert wait(lambda: b"confirmed" in open(database, "rb").read(), 30)
        time.sleep(0.5)
        c.cut_power(*MEMBERS)
        if "--control" not in sys.argv:
            contents = open(database, "rb").read()
            wrong = lambda found: found[1] + before.to_bytes(8, "big")
            open(database, "wb").write(re.sub(b"(consistent_index).{8}", wrong, contents, flags=re.S))
        c.start(*MEMBERS)
        c.await_members()
        answer = call("KV/Range", pb(f1="key"))
        print(*c.log("store-0", "database is damaged"), unpb(unpb(answer)[2])[5], sep="\n")
        return b"confirmed" not in answer


finish(main)
