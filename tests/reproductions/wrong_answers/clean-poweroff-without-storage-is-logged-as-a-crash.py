"""A real guest shuts itself down cleanly while its host's mount of the shared storage is away. The host now reports "stopped" until it
can write the end to the storage, and the recorder takes that for a crash: a failure event `vm_crashed` is kept, and is the VM's last
failure, though nothing crashed. With --control the mount stays."""

import time

from rig.cluster import finish
from rig.powered_site import within
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest


def main():
    with cluster_with_images("--hosts", "1") as (cluster, _):
        mount = cluster.dir / "mount"
        mount.symlink_to(cluster.dir / "storage")
        cluster.set_flag("host-0", "--storage-dir", str(mount))
        cluster.restart("host-0")
        guest = Guest(cluster, "db")
        guest.stat()
        if not CONTROL:
            mount.unlink()
        cluster.run("vm", "console", "db", input="poweroff -f\n", status=None)
        within(15, lambda: guest.shown()["state"] != "RUNNING")
        time.sleep(2)
        if not CONTROL:
            mount.symlink_to(cluster.dir / "storage")
        cluster.await_state("vm", "db", "STOPPED")
        time.sleep(5)
        print(cluster.run("events", "--vm", "db").stdout, cluster.run("vm", "show", "db").stdout)
        return any(event["kind"] == "VM_CRASHED" for event in cluster.json("events", "--vm", "db"))


finish(main)
