"""A cluster of two hosts is stopped, and one bit goes bad in one host's `.store-position`. The copy beside it is sound,
but the agent shows the bad one. The controller logs that the store may have lost writes, which is false, and keeps that
host out until it is outvoted, which cannot happen in a pair. The VMs of both hosts stay down. With --control no bit goes
bad."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site

# The checksum's ten bytes come first.
IN_THE_TIMELINE = 13


def main():
    with Site("--hosts", 2) as c:
        for host in ("host-0", "host-1"):
            c.run("vm", "create", "db-of-" + host, "--on", host, *SMALL)
            assert c.guest(host + "/run", "db-of-" + host, "write 1 111") == "ok"
        time.sleep(2)
        c.run("down", "--keep")
        if "--control" not in sys.argv:
            position = bytearray(c.kept_by("host-0"))
            position[IN_THE_TIMELINE] ^= 1
            open(c.dir + "/host-0/data/.store-position", "wb").write(position)
        c.start("store-0", "controller-0", "host-0", "host-1")
        back = wait(lambda: c.serves("db-of-host-0", 1, 111) and c.serves("db-of-host-1", 1, 111), 30)
        print(*c.log("controller-0", "unproven_rollback"))
        c.say("vm", "list")
        return not back


finish(main)
