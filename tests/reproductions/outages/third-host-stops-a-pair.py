"""One host of a pair goes down, and the other still takes new VMs. The operator adds a third host. With two hosts of three up, no new
VM starts any more, on either, and no VM migrates between them. With --control the third host is added before the second goes down."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        if CONTROL:
            c.add_host("host-2")
            time.sleep(2)
        c.power_off("host-1")
        c.await_host("host-1", "UNREACHABLE")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--timeout", "20s")
        if not CONTROL:
            c.add_host("host-2")
            time.sleep(2)

        c.run("vm", "create", "web", "--on", "host-0", *SMALL, "--no-wait")
        moved = c.say("migrate", "db", "--to", "host-2", "--deadline", "10s")
        started = wait(lambda: c.runners("web"), 10)
        for command in ("host list", "vm list", "cluster show"):
            c.say(*command.split())
        return not started or moved.returncode != 0


finish(main)
