"""A guest is stopped before its large base has been read in full, and the storage is moved as storage.md says, with `cp -r`. The guest no longer boots:
its base is the same byte for byte, but has another time.

It breaks the steps for moving a storage, and "after a copy of the storage ... the next boot or move waits until it has been read again" (cloud-images.md).
A record without a digest goes by the time of the last write, and nothing finishes it once the guest has stopped. With --control the copy is by `cp -a`.
"""

import subprocess

from rig.cluster import finish, wait
from rig.imports import overlay
from rig.qemu_guests import CONTROL, cluster_with_images
from rig.storages import own_images, restart_agent, say, shown
from support.real_guests import Guest


def main():
    with cluster_with_images("--hosts", 1) as (cluster, images):
        images = own_images(cluster, images)
        with open(images / "base.raw", "wb") as base:
            for piece in range(1, 8 << 10):
                base.seek((piece << 20) - 1)
                base.write(b"x")
        overlay(images / "db.qcow2", "base.raw")
        # As if the guest had written.
        subprocess.run(["qemu-io", "-c", "write 0 4k", images / "db.qcow2"], check=True, capture_output=True)
        Guest(cluster, "db", "--disk", "db.qcow2,base=base.raw")
        cluster.run("vm", "stop", "db", "--force")
        assert '"digest":""' in (images / "db.qcow2.bases").read_text()

        subprocess.run(["cp", "-a" if CONTROL else "-r", cluster.dir / "storage", cluster.dir / "moved"], check=True)
        restart_agent(cluster, "host-0", cluster.dir / "moved")
        say(cluster, "vm", "start", "db", "--timeout", "30s")
        runs = wait(lambda: shown(cluster, "vm", "db")["state"] == "RUNNING", 5)
        say(cluster, "vm", "show", "db")
        return not runs


finish(main)
