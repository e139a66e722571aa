"""In a store of one member, the power fails just after a write is confirmed, so the write is in the log and not yet in the database.
The database's index of the last entry that it holds goes bad, and names that write's entry. The member notices, starts all the same,
and answers without the write. To stay down would be right too. With --control no bit goes bad. Needs python3-grpcio."""

import re
import sys

from rig.cluster import finish, pb, wait
from rig.store_members import Stores


def main():
    with Stores("--hosts", 1, "--store-members", 1) as c:
        c.let_its_database_lag("store-0")
        c.await_members("store-0")
        c.cut_power("controller-0")
        call = lambda method, request: wait(lambda: c.store_call(c.addresses()[0], method, request), 30)
        database = c.data("store-0") + "/live/member/snap/db"
        for attempt in range(40):
            value = f"confirmed at attempt {attempt}".encode()
            index = wait(lambda: c.status("store-0"), 30)["index"] + 1
            assert call("KV/Put", pb(f1="key", f2=value))
            c.cut_power("store-0")
            contents = open(database, "rb").read()
            only_in_log = value not in contents
            if only_in_log and "--control" not in sys.argv:
                wrong = lambda found: found[1] + index.to_bytes(8, "big")
                open(database, "wb").write(re.sub(b"(consistent_index).{8}", wrong, contents, flags=re.S))
            c.start("store-0")
            serves = wait(lambda: c.status("store-0"), 40)
            print(*c.log("store-0", "database is damaged"))
            if not serves:
                assert c.log("store-0", "database is damaged")
                return False
            if value not in call("KV/Range", pb(f1="key")):
                return True
            if only_in_log and attempt >= 2:
                return False
        raise RuntimeError("the power never failed in time")


finish(main)
