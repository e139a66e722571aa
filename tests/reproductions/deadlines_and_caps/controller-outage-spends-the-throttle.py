"""A VM needs a short throttle, and with the default settings it moves. Here the controller is down for 8 s, early
in the migration. The source cannot arm the attempt and so cannot pause, but it throttles the guest all the same, until the
guest's allowance is spent. Once the controller is back the migration fails as `stalled`, and a drain does not try it again.
workloads/README.md: faults of controllers "excuse nothing but delay". With --control the controller stays up."""

import sys
import time

from rig.cluster import finish, wait
from rig.migration_probe import Lab, outcome

# The second device's first load keeps the source from arming at once.
VM = """memory_mib = 4
[[vms.devices]]
initial_mib = 0.1
load_ms = 100
[[vms.devices.regrow]]
mib = 0.1
every_ms = 90
[[vms.devices]]
initial_mib = 0.1
load_ms = 2000
"""

TIMED = True


def main():
    with Lab("--hosts", 2) as c:
        vm = c.create("db", "host-0", VM)
        name = c.begin(vm, "--deadline", "40s")
        assert wait(lambda: c.stat("host-0", vm).get("tracking"), 10)
        if "--control" not in sys.argv:
            c.stop("controller-0")
            time.sleep(8)
            c.start("controller-0")
        migration = c.await_end(name, 50)
        print(outcome(migration))
        assert migration["state"] in ("COMPLETED", "FAILED")
        return migration["state"] == "FAILED"


finish(main)
