"""A real guest has a write that it has not synced, and its disk can no longer be flushed, since its host's mount was replaced.
It is then migrated.

Each attempt copies all its memory, pauses it, and fails to flush the disk. That is called `peer_lost`, and is tried again until the
deadline, so the guest is paused far more often than the eight times after which a migration should end.
With --control the mount is left alone. Needs bindfs.
"""


from rig.cluster import finish
from rig.fuse_mount import OwnMount
from rig.powered_site import within
from rig.qemu_guests import CONTROL, cluster_with_images
from support.cluster import eventually
from support.real_guests import Guest, qemu_img


def shows():
    with cluster_with_images() as (cluster, images):
        qemu_img("create", images / "db.raw", "8M")
        with OwnMount(cluster, images, "host-0") as mount:
            guest = Guest(cluster, "db", "--disk", "db.raw")
            guest.stat()
            guest.type("dd if=/bin/busybox of=/dev/vda bs=64k count=1 oflag=direct && echo written$((6*7))")
            eventually(
                lambda: b"written42" in (cluster.dir / "host-0/run/db/console.log").read_bytes(), "the write", 30
            )
            if not CONTROL:
                mount.unmount()
                mount.mount()
            cluster.run("migrate", "db", "--no-wait", "--pause-budget", "5s", "--deadline", "70s")

            def undone():
                return int(cluster.json("migration", "show", "db").get("tally", {}).get("pauses_undone", 0))

            assert within(85, lambda: undone() > 12 or not guest.shown()["migration"])
            print(
                cluster.run("migration", "explain", "db").stdout,
                cluster.run("host", "list").stdout,
                undone(),
                "undone pauses",
            )
            return undone() > 8


finish(shows)
