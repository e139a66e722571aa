"""A VM needs a short throttle, and with the default settings it moves. Here the shared storage is read-only for 8 s, early in
precopy. The source cannot claim and so cannot pause, but it throttles the guest all the same, until the guest's allowance is
spent. Long after the storage is back the migration fails as `stalled`, and blames the device. docs/promises.md says that
precopy "goes on, and waits before its first pause", so the VM should move. With --control the storage stays writable."""

import time

from rig.failing_mounts import CONTROL, Mounts
from rig.cluster import finish, wait
from rig.migration_probe import OVER, outcome

# The second device's first load keeps the source from claiming at once.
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
    with Mounts("--hosts", 2) as c:
        c.give_own_mounts("host-0", "host-1")
        vm = c.create("db", "host-0", VM)
        name = c.begin(vm, "--deadline", "40s")
        assert wait(lambda: c.stat("host-0", vm).get("tracking"), 10)
        if not CONTROL:
            c.remount("ro", "host-0", "host-1")
            time.sleep(8)
            c.remount("rw", "host-0", "host-1")
        migration = c.await_end(name, 50)
        print(outcome(migration), "| the guest lost", migration["tally"]["guest_lost_us"], "us")
        assert migration["state"] in OVER
        return migration["state"] == "FAILED"


finish(main)
