"""A guest is offered discard and told that it worked, but its image never gives any space back.

Trigger: the guest fills 16 MiB of a sparse raw image and of a qcow2 image, and then discards them, as a weekly fstrim does.

What happens: QEMU's default is to ignore the request, and Baton leaves it so. Images only grow, on the storage that
also holds the claims.

What should: the space is freed, or the guest is not offered discard and the limits say so.

With --control nothing is discarded, and the script checks only that it can see the space in use.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest, qemu_img


def shows():
    with cluster_with_images() as (cluster, images):
        names = ("a.raw", "b.qcow2")
        for name in names:
            qemu_img("create", "-f", name.partition(".")[2], images / name, "32M")
        guest = Guest(cluster, "db", "--disk", names[0], "--disk", names[1])
        guest.stat()
        used_mib = lambda: [(images / name).stat().st_blocks // 2048 for name in names]
        guest.succeeds("for d in a b; do dd if=/dev/urandom of=/dev/vd$d bs=1M count=16 conv=fsync; done")
        before = used_mib()
        assert min(before) >= 16, before
        if CONTROL:
            return False
        accepted = guest.succeeds("blkdiscard /dev/vda && blkdiscard /dev/vdb && sync")
        cluster.run("vm", "stop", "db")
        print(f"The guest's discards succeeded: {accepted}. MiB in use before: {before}; after: {used_mib()}.")
        return accepted and max(used_mib()) >= 16


finish(shows)
