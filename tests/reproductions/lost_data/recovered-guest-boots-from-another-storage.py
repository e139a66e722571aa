"""A host is drained and given a second storage, as storage.md says. Later the store is lost, together with the host that took its guest,
and a backup from before the drain is restored. `vm recover` boots the guest on the second storage, from another file of the same name.

It breaks "a VM moves and restarts only among hosts that have the storage on which it was created" (storage.md), and the guest lacks its
synced write with no warning. A VM's storage is only that of its owner, and a recovered record looks like a new VM's, which holds none.
With --control the drained host keeps the first storage.
"""

import shutil

from rig.storages import CONTROL, lose_store_and_restore, own_images, restart_agent, say, second_storage, shown
from rig.cluster import finish, wait
from rig.qemu_guests import PATIENT, cluster_with_images
from support.real_guests import Guest, qemu_img


def main():
    with cluster_with_images() as (cluster, images):
        qemu_img("create", images / "db.raw", "8M")
        images = own_images(cluster, images)
        guest = Guest(cluster, "db", "--disk", "db.raw")
        assert guest.ask("write 1 11") == "ok"
        first = guest.shown()["storage"]
        cluster.run("cluster", "backup", cluster.dir / "monday.baton")

        # Its images are seeded from the first, ahead of the day on which the guests are to be made anew there.
        second = second_storage(cluster, cluster.dir / "second")
        shutil.copy(images / "db.raw", second / "images")
        cluster.run("migrate", "db", "--to", "host-1", *PATIENT)
        cluster.run("drain", "host-0")
        restart_agent(cluster, "host-0", None if CONTROL else second)
        cluster.run("host", "undrain", "host-0")
        assert guest.ask("write 1 22") == "ok"

        cluster.crash("host-1")
        lose_store_and_restore(cluster, cluster.dir / "monday.baton")
        cluster.start_only("host-1")
        for host in ("host-0", "host-1", "host-2"):
            cluster.await_state("host", host, "UP")
        cluster.await_state("vm", "db", "MISSING")
        say(cluster, "vm", "recover", "db")
        if not wait(lambda: shown(cluster, "vm", "db")["state"] == "RUNNING", 40):
            say(cluster, "vm", "list")
            # To wait and say why is safe, as long as the guest keeps its storage.
            return guest.shown()["storage"] != first
        answer = guest.ask("read 1")
        say(cluster, "vm", "list")
        print(
            f"It was created on storage {first}, and is on {guest.shown()['storage']}. It synced 22, and reads: {answer}"
        )
        return answer != "ok 22"


finish(main)
