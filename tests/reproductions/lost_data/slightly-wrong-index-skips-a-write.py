"""The power fails just after a write is confirmed, so the write is in every log and not yet in the databases. In one database the
index of the last entry that it holds goes bad in its lowest bits, and names that write's entry. That member founds the store and
skips the write, and the others copy its database. With --control no bit goes bad. Needs python3-grpcio."""

import re
import sys
from concurrent.futures import ThreadPoolExecutor

from rig.cluster import finish, pb, wait
from rig.store_members import MEMBERS, Stores


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        c.cut_power("controller-0")
        call = lambda method, request: wait(lambda: c.store_call(c.addresses()[0], method, request), 30)
        with ThreadPoolExecutor(
            16
        ) as pool:  # As any store that is a few minutes old, it no longer replays its whole log.
            list(pool.map(lambda _: call("KV/Put", pb(f1="age")), range(5200)))
        database = c.data("store-0") + "/live/member/snap/db"
        for attempt in range(10):
            value = f"confirmed at attempt {attempt}".encode()
            index = wait(lambda: c.status("store-0"), 30)["index"] + 1
            assert call("KV/Put", pb(f1="key", f2=value))
            c.cut_power(*MEMBERS)
            contents = open(database, "rb").read()
            if value not in contents and "--control" not in sys.argv:
                wrong = lambda found: found[1] + index.to_bytes(8, "big")
                open(database, "wb").write(re.sub(b"(consistent_index).{8}", wrong, contents, flags=re.S))
            c.start(*MEMBERS)
            c.await_members()
            if value not in call("KV/Range", pb(f1="key")):
                return True
        return False


finish(main)
