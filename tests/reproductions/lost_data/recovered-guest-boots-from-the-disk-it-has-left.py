"""A guest is given a larger disk with `vm set --disk`, and runs on it. Then its host and the store are lost, and an earlier backup is restored.
`vm recover` boots it at once from the disk that it had left, with no warning. The change cannot be repeated first: `vm set` refuses a missing VM.

It breaks "a real guest whose only copy dies has what it had synced" (real-guests.md), and "a real guest then boots from its disks"
(runbook-restore.md), whose table has no row for a changed spec. The claims tell `vm recover` of a later stop or start, but not of other disks.
With --control the backup is taken after the change.
"""

from rig.storages import CONTROL, lose_store_and_restore, say, shown
from rig.cluster import finish, wait
from rig.qemu_guests import cluster_with_images
from support.real_guests import Guest, qemu_img


def main():
    with cluster_with_images() as (cluster, images):
        qemu_img("create", images / "db.raw", "8M")
        guest = Guest(cluster, "db", "--disk", "db.raw")
        assert guest.ask("write 1 11") == "ok"
        cluster.run("cluster", "backup", cluster.dir / "before")

        cluster.run("vm", "stop", "db", "--force")
        qemu_img("convert", "-O", "qcow2", images / "db.raw", images / "db.qcow2")
        cluster.run("vm", "set", "db", "--disk", "db.qcow2")
        cluster.run("vm", "start", "db")
        cluster.run("cluster", "backup", cluster.dir / "after")
        assert guest.ask("write 1 22") == "ok"

        cluster.crash("host-0")
        lose_store_and_restore(cluster, cluster.dir / ("after" if CONTROL else "before"))
        cluster.start_only("host-0")
        for host in ("host-0", "host-1", "host-2"):
            cluster.await_state("host", host, "UP")
        cluster.await_state("vm", "db", "MISSING")
        # An operator who remembers the change.
        say(cluster, "vm", "set", "db", "--disk", "db.qcow2")
        say(cluster, "vm", "recover", "db")
        if not wait(lambda: shown(cluster, "vm", "db")["state"] == "RUNNING", 40):
            say(cluster, "vm", "list")
            return False
        answer = guest.ask("read 1")
        say(cluster, "vm", "list")
        print(f"It synced 22, and reads: {answer}")
        return answer != "ok 22"


finish(main)
