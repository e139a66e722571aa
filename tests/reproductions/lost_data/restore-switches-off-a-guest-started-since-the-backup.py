"""A real guest is stopped when the backup is taken, and is started afterwards. The store is lost, and restored as the runbook says.

The restored record follows the running copy, but keeps the backup's "power off", so the host cuts the power of the guest's only copy.
With --itself the old stop is the guest's own `poweroff`, and not `vm stop --force`.
A restore should end no VM. With --control the guest is started before the backup.
"""

import sys
import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest
from support.store import logged, restore


def main():
    with cluster_with_images("--hosts", "1") as (cluster, _):
        guest = Guest(cluster, "db")
        if "--itself" in sys.argv:
            guest.stat()
            guest.type("poweroff -f")
        else:
            cluster.run("vm", "stop", "db", "--force")
        cluster.await_state("vm", "db", "STOPPED")
        if CONTROL:
            cluster.run("vm", "start", "db")
        cluster.run("cluster", "backup", cluster.dir / "backup")
        if not CONTROL:
            cluster.run("vm", "start", "db")
        guest.stat()
        before = guest.qemu_pids()
        assert len(before) == 1 and guest.shown()["state"] == "RUNNING"
        cuts = logged(cluster, "host-0", "an operator cut the VM's power")
        restore(cluster, cluster.dir / "backup")
        cluster.await_state("host", "host-0", "UP")
        time.sleep(5)
        after, state = guest.qemu_pids(), guest.shown()["state"]
        cuts = logged(cluster, "host-0", "an operator cut the VM's power") - cuts
    print(
        f"RESULT: QEMU before the restore {before}, after it {after}; the VM is {state}; {cuts} new cuts of its power"
    )
    return int(after != before)


finish(main)
