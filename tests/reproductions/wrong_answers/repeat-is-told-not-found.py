"""docs/api.md: keys are kept for a day, "each repeat returns the resource as it now is", and NOT_FOUND changed nothing. Finished migrations
are kept for only an hour (here 2 s). After that, a repeat of a StartMigration that moved its VM is NOT_FOUND, and the command exits with 3,
exactly as if there were no such VM and nothing had been done. With --control, finished migrations are kept for the hour."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2) as c:
        if "--control" not in sys.argv:
            c.set_flag("controller-0", "--keep-finished-s", "2")
            c.restart("controller-0")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        command = ("migrate", "db", "--no-wait", "--idempotency-key", "move-db")
        assert c.say(*command).returncode == 0 and wait(lambda: c.runners("db") == ["host-1"], 20)
        time.sleep(6)
        return c.say(*command).returncode == 3


finish(main)
