"""While a real guest is in precopy, its destination's storage client dies, and the folder is mounted again at once.

The agent's probes use the new mount, so the switchover goes ahead. The arriving QEMU has its disk open on the old one, and can never
run the guest. It stays paused and `in_doubt` for good, with the advice to fence a sound host, although every mount works.
The guest should run on, on either host. With --control the mount is left alone. Needs bindfs.
"""


from rig.cluster import finish
from rig.fuse_mount import OwnMount
from rig.powered_site import within
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest, qemu_img
from support.store import await_log


def shows():
    with cluster_with_images() as (cluster, images):
        qemu_img("create", images / "db.raw", "8M")
        with OwnMount(cluster, images, "host-1") as mount:
            # The device's load only makes precopy last.
            guest = Guest(cluster, "db", "--disk", "db.raw", "--devices", 1, "--load", "10s")
            boot = guest.stat().boot
            cluster.run("migrate", "db", "--to", "host-1", "--no-wait", "--pause-budget", "5s", "--deadline", "40s")
            await_log(cluster, "host-1", '"phase":"precopy"')
            if not CONTROL:
                mount.unmount()
                mount.mount()
            is_over = within(60, lambda: not guest.shown()["migration"])
            print(cluster.run("vm", "list").stdout)
            if not is_over:
                assert guest.shown()["state"] == "IN_DOUBT"
                return True
            return guest.stat().boot != boot or guest.ask("write 1 11") != "ok"


finish(shows)
