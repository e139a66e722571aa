"""The storage of a real guest's host begins to hang early in precopy, about 10 s before the guest could be paused.

The migration should wait before its first pause, as promises.md says. Instead the source stops the guest, QEMU waits for the disk,
and the pause cannot be undone: the whole guest is frozen for as long as the storage hangs, past the migration's deadline, and is not
listed as down. With --control the storage hangs in the same way, but nothing migrates, and the guest runs on. Needs bindfs.
"""

import signal
import time

from rig.cluster import finish
from rig.fuse_mount import OwnMount
from rig.powered_site import within
from rig.qemu_guests import CONTROL, cluster_with_images
from support.cluster import eventually
from support.real_guests import Guest, qemu_img
from support.store import await_log


def shows():
    with cluster_with_images() as (cluster, images):
        qemu_img("create", images / "db.raw", "8M")
        with OwnMount(cluster, images, "host-0") as mount:
            # The device's load only makes precopy last.
            guest = Guest(cluster, "db", "--disk", "db.raw", "--devices", 1, "--load", "12s")
            guest.stat()
            # One write, which is over before the fault. After that the guest does not need its disk.
            guest.type(
                "dd if=/bin/busybox of=/dev/vda bs=64k count=1 oflag=direct; while sleep 0.2; do echo tick$((6*7)); done"
            )

            def ticks():
                return (cluster.dir / "host-0/run/db/console.log").read_text(errors="replace").count("tick42")

            eventually(ticks, "the guest's loop", 30)
            if not CONTROL:
                cluster.run("migrate", "db", "--to", "host-1", "--no-wait", "--pause-budget", "2s", "--deadline", "30s")
                await_log(cluster, "host-1", '"phase":"precopy"')
                claims = cluster.dir / "storage/vms/db"
                within(3, lambda: any("host-1" in file.read_text() for file in claims.glob("[0-9]*")))
                time.sleep(2)
            mount.client.send_signal(signal.SIGSTOP)
            time.sleep(32)
            before = ticks()
            runs = within(20, lambda: ticks() > before)
            print("The guest runs." if runs else "The guest is frozen.", "Down:", cluster.json("vm", "list", "--down"))
            print(cluster.run("vm", "list").stdout)
            return not runs


finish(shows)
