"""An easy VM must not be refused. One VM's device takes 10 s to stop, which its operator has allowed for. While it
does, and sends nothing, its source sends for no other VM, and its destination's other sources are told to be quiet. So two small
VMs miss their deadlines on idle links, with no fault. With --control the slow VM's budget is larger, so it asks for no quiet."""

import sys

from rig.cluster import finish, wait
from rig.migration_probe import Lab, outcome
from rig.site_events import SMALL

CONTROL = "--control" in sys.argv


def main():
    with Lab("--hosts", 3) as c:
        c.run("vm", "create", "slow", "--on", "host-0", *SMALL, "--devices", 1, "--stop", "10s")
        c.run("vm", "create", "beside", "--on", "host-0", *SMALL)
        c.run("vm", "create", "afar", "--on", "host-2", *SMALL)
        c.run("vm", "create", "first", "--on", "host-2", *SMALL)
        # So that host-2 has a link to host-1 when the pause begins.
        c.run("migrate", "first", "--to", "host-1")
        slow = c.begin("slow", "--to", "host-1", "--pause-budget", "30s" if CONTROL else "18s")
        wait(lambda: "host-0" not in c.runners("slow"), 20)
        small = [c.begin(vm, "--to", to, "--deadline", "6s") for vm, to in (("beside", "host-2"), ("afar", "host-1"))]
        ended = [c.await_end(name, 20) for name in (*small, slow)]
        for migration in ended:
            print(migration.get("vm"), outcome(migration))
        return any(migration.get("state") == "FAILED" for migration in ended[:2])


finish(main)
