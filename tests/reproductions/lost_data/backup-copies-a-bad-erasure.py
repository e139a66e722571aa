"""One bit goes bad in the database of one member in three. It is in the record that the VM db-2 was erased, which now
names db-3. A backup that is taken before the member's next check reads that database alone, and exits with 0. It lacks
db-3, which nobody deleted. With --control no bit goes bad."""

import re
import shutil
import subprocess
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL
from rig.store_members import MEMBERS, Stores

ERASURE = b"t\n\x0dstate/vm/db-2"


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        for vm in ("db-2", "db-3"):
            c.run("vm", "create", vm, *SMALL)
        c.confirmed_write("host-0", "db-3", 1, 111)
        c.run("vm", "delete", "db-2")
        path = c.data("store-0") + "/live/member/snap/db"
        assert wait(lambda: ERASURE in open(path, "rb").read(), 30)
        time.sleep(2)
        if "--control" not in sys.argv:
            with open(path, "r+b") as database:
                for found in re.finditer(ERASURE, database.read()):
                    database.seek(found.end() - 1)
                    database.write(b"3")
        if c.say("cluster", "backup", c.top + "/backup").returncode:
            return False

        c.power_off("host-0")
        c.cut_power(*MEMBERS)
        for member in MEMBERS:
            shutil.rmtree(c.data(member))
        create = [*c.program("store-0")["command"], "--create", "--store-only", "--cluster-id", c.state()["id"]]
        subprocess.run(create, check=True, capture_output=True)
        c.start(*MEMBERS)
        c.run("cluster", "restore", c.top + "/backup", "--timeout", "30s")
        c.start("host-0")
        c.await_host("host-0", "UP")
        wait(lambda: c.run("vm", "recover", "db-3", check=False).returncode in (0, 3), 30)
        kept = wait(lambda: c.serves("db-3", 1, 111), 15)
        c.say("vm", "show", "db-3")
        return not kept


finish(main)
