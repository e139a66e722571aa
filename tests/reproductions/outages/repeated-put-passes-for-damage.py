"""As in repeated-write-passes-for-damage, but what is repeated just before the power fails is a plain put of the same value. Every
member takes its sound database for damaged, and the store stays down. With --control the second put names another key. Needs
python3-grpcio."""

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
        assert call("KV/Put", pb(f1="key", f2="value"))
        for member in MEMBERS:
            c.cut_power(member)
            c.start(member)
            c.await_members()
            assert wait(lambda: not os.path.exists(c.data(member) + "/settled-commit"), 30)
        assert call("KV/Put", pb(f1="other" if "--control" in sys.argv else "key", f2="value"))
        assert wait(lambda: len({(c.status(member) or {}).get("index") for member in MEMBERS}) == 1, 30)
        c.cut_power(*MEMBERS)
        c.start(*MEMBERS)
        complaints = lambda: [line for member in MEMBERS for line in c.log(member, "database is damaged")]
        assert wait(lambda: complaints() or all(map(c.status, MEMBERS)), 60)
        print("serves:", wait(lambda: all(map(c.status, MEMBERS)), 15), *complaints(), sep="\n")
        return complaints()


finish(main)
