"""A guest whose power was cut with `vm stop --force` is shown as `starting` for as long as the storage takes no writes, as when it is full.

Its QEMU is gone and nothing will start it: it becomes `stopped` once its end can be written. With --control the storage is sound."""

import contextlib

from rig.cluster import finish, wait
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest
from support.store import mounted


def shows():
    with cluster_with_images("--hosts", 1) as (cluster, _):
        guest, folder = Guest(cluster, "db"), cluster.dir / "storage/vms/db"
        guest.stat()
        with contextlib.nullcontext() if CONTROL else mounted(folder, "--bind", "-o", "ro", folder):
            cluster.run("vm", "stop", "db", "--force", "--timeout", "8s", status=None)
            assert wait(lambda: not guest.qemu_pids(), 30)
            print(cluster.run("vm", "show", "db").stdout)
            return guest.shown()["state"] == "STARTING"


finish(shows)
