"""A confirmed `vm start` is taken back: the guest never boots, and is listed as stopped again.

Trigger: the guest was stopped before the store was restored, however long ago. It is started, and its host
crashes before it has written the claim. The host comes back.

What happens: the first agent had taken an epoch for the start. The next finds the old "powered off" on the storage,
cannot compare its epoch, which is of another lineage, and takes it for a new stop since the record's epoch has risen.

What should: the guest boots once the storage works.

With --control there is no restore.
"""

import contextlib
import subprocess

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.cluster import eventually
from support.real_guests import Guest
from support.store import restore


@contextlib.contextmanager
def slow_mount(cluster):
    """A claim takes seconds to write, so that the crash surely comes first."""
    path = cluster.dir / "mount"
    path.mkdir()
    subprocess.run(["bindfs", "--multithreaded", "--write-rate=50", cluster.dir / "storage", path], check=True)
    try:
        cluster.set_flag("host-0", "--storage-dir", str(path))
        cluster.restart("host-0")
        yield
    finally:
        cluster.set_flag("host-0", "--storage-dir", str(cluster.dir / "storage"))
        subprocess.run(["umount", "--lazy", path])


def shows():
    with cluster_with_images("--hosts", "1") as (cluster, _):
        guest = Guest(cluster, "db")
        cluster.run("vm", "stop", "db", "--force")
        if not CONTROL:
            cluster.run("cluster", "backup", cluster.dir / "backup")
            restore(cluster, cluster.dir / "backup")
            cluster.await_state("host", "host-0", "UP")
            if cluster.await_state("vm", "db", "MISSING", "STOPPED")["state"] == "MISSING":
                cluster.run("vm", "recover", "db", "--timeout", "1m")
        cluster.await_state("vm", "db", "STOPPED")
        with slow_mount(cluster):
            epoch = guest.shown()["epoch"]
            cluster.run("vm", "start", "db", "--no-wait")
            eventually(lambda: guest.shown()["epoch"] != epoch, "its host to begin the start")
            cluster.crash("host-0")
        cluster.run("up")
        state = cluster.await_state("vm", "db", "RUNNING", "STOPPED")["state"]
        print(f"The guest that was started is {state}.")
        return state == "STOPPED"


finish(shows)
