"""A VM needs a short throttle, and with the default settings it moves. Here another VM of its host is paused for 1.4 s, which its
operator has allowed, and keeps the link to itself. The first guest is throttled all the same, while nothing may be sent for it, until
its allowance is spent. It then needs 19 s instead of 6, or fails as `stalled`. With --control the other VM's budget is larger,
so it does not keep the link."""

import sys
import time

from rig.cluster import finish, wait
from rig.migration_probe import Lab, outcome
from rig.site_events import SMALL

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
    with Lab("--hosts", 3) as c:
        vm = c.create("db", "host-0", VM)
        c.run("vm", "create", "slow", "--on", "host-0", *SMALL, "--devices", 1, "--stop", "1400ms")
        name = c.begin(vm, "--to", "host-1", "--deadline", "40s")
        wait(lambda: c.stat("host-0", vm).get("tracking"), 10)
        time.sleep(1.8)  # The throttle begins once a load of 2 s has been seen.
        c.begin("slow", "--to", "host-2", "--pause-budget", "30s" if "--control" in sys.argv else "1850ms")
        migration = c.await_end(name, 45)
        print(outcome(migration), migration.get("tally"))
        # Without the neighbour it loses about 230 ms, and the whole allowance is 600 ms.
        return migration.get("state") == "FAILED" or int(migration["tally"]["guest_lost_us"]) > 450_000


finish(main)
