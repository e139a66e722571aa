"""A stopped guest is given a wrong disk by mistake. Its start fails, and the operator sets the right disk again and leaves it stopped. The store is then
restored from a backup that has the right disk too. `vm recover` puts the wrong one back, unasked, though the guest never ran with it.

It breaks "a restore ... boots a guest with the spec that it last ran with" (CHANGELOG.md). The spec is taken from the last claim, even one whose
process never ran. Here that disk's file arrives later, as for another VM, so the guest then boots from it. With --control there is no such start.
"""

from rig.cluster import finish, wait
from rig.qemu_guests import CONTROL, cluster_with_images
from rig.storages import lose_store_and_restore, say, shown
from support.real_guests import Guest, qemu_img


def main():
    with cluster_with_images("--hosts", 1) as (cluster, images):
        qemu_img("create", images / "db.raw", "8M")
        guest = Guest(cluster, "db", "--disk", "db.raw")
        assert guest.ask("write 1 11") == "ok"
        cluster.run("cluster", "backup", cluster.dir / "backup")

        cluster.run("vm", "stop", "db", "--force")
        cluster.run("vm", "set", "db", "--disk", "db2.raw")
        if not CONTROL:
            assert say(cluster, "vm", "start", "db", "--timeout", "20s").returncode != 0
            cluster.run("vm", "stop", "db", "--force")
        cluster.run("vm", "set", "db", "--disk", "db.raw")
        qemu_img("create", images / "db2.raw", "8M")

        lose_store_and_restore(cluster, cluster.dir / "backup")
        cluster.await_state("vm", "db", "MISSING")
        cluster.await_state("host", "host-0", "UP")
        say(cluster, "vm", "recover", "db")
        assert wait(lambda: shown(cluster, "vm", "db")["state"] == "STOPPED", 30)
        say(cluster, "vm", "start", "db")
        answer = guest.ask("read 1")
        print("Its disks:", guest.shown()["spec"]["qemu"]["disks"], f"\nIt synced 11, and reads: {answer}")
        return answer != "ok 11"


finish(main)
