"""The shared storage is read-only from early in precopy until after a migration's deadline of 5 s. At that deadline the source
aborts, and the destination drops its copy. Yet the migration is still shown as RUNNING, in precopy, and it accepts new settings.
Once the storage is back it fails for the deadline that had passed before them. Promise 4 of docs/promises.md says that a
failed migration finishes cleanup before it accepts new settings, so they should be refused.
With --control the storage stays writable, and the same migration fails for its slow device."""

import os
import time

from rig.failing_mounts import CONTROL, Mounts
from rig.cluster import finish, wait
from rig.migration_probe import OVER, outcome


def main():
    with Mounts("--hosts", 2) as c:
        c.give_own_mounts("host-0", "host-1")
        # Its device's first load ends in time for the attempt to be armed, and the load of what regrew does not.
        device = "[[vms.devices]]\nload_ms = 3000\n[[vms.devices.regrow]]\nmib = 1\nfirst_ms = 1000\ntimes = 1"
        vm = c.create("db", "host-0", "memory_mib = 4\n" + device)
        name = c.begin(vm, "--deadline", "5s")
        assert wait(lambda: c.stat("host-0", vm).get("tracking"), 10)
        # Without the claim that names both hosts, the abort would have no use for the storage.
        assert wait(lambda: os.path.exists(f"{c.dir}/storage/vms/{vm}/2"), 10)
        if not CONTROL:
            c.remount("ro", "host-0", "host-1")
        assert wait(lambda: c.log("host-0", "attempt_failed"), 20)
        time.sleep(5)
        print("5 s after the source aborted:", outcome(c.migration(name)))
        accepted = c.say("migration", "set", name, "--pause-budget", "1s").returncode == 0
        c.remount("rw", "host-0", "host-1")
        end = c.await_end(name, 20)
        print(outcome(end))
        assert end["state"] in OVER
        return accepted and end["state"] == "FAILED" and end["attempts"] == 1


finish(main)
