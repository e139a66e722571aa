"""As in backup-copies-a-bad-erasure, one bit turns the erasure of db-2 into one of db-3. But db-3 was deleted too, a moment later. The backup asks
only about each key's last erasure, so it exits with 0, and has the record of db-2 again. With --control no bit goes bad."""

import re
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL
from rig.store_members import Stores

ERASURE = b"t\n\x0dstate/vm/db-2"


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        for vm in ("db-2", "db-3"):
            c.run("vm", "create", vm, *SMALL)
        for vm in ("db-2", "db-3"):
            c.run("vm", "delete", vm)
        path = c.data("store-0") + "/live/member/snap/db"
        assert wait(lambda: ERASURE[:-1] + b"3" in open(path, "rb").read(), 30)
        time.sleep(2)
        if "--control" not in sys.argv:
            with open(path, "r+b") as database:
                for found in re.finditer(ERASURE, database.read()):
                    database.seek(found.end() - 1)
                    database.write(b"3")
        if c.say("cluster", "backup", c.top + "/backup").returncode:
            return False
        return b"state/vm/db-2" in open(c.top + "/backup", "rb").read()


finish(main)
