"""A real guest is stopped. It is started while its host is off, and a backup is taken, which has that start.
The store is restored, the host returns, and the operator runs `vm recover`. That forgets when the guest was last started, so the
stop on the storage, which is older than the start, counts as new: the confirmed start is taken back, and the guest stays off.
It should boot. With --control the host returns before the backup, boots the guest, and crashes again."""

import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest
from support.store import restore


def main():
    with cluster_with_images("--hosts", "1") as (cluster, _):
        Guest(cluster, "db")
        cluster.run("vm", "stop", "db", "--force")
        cluster.crash("host-0")
        time.sleep(1)
        cluster.run("vm", "start", "db", "--no-wait")
        if CONTROL:
            cluster.run("up")
            cluster.await_state("vm", "db", "RUNNING")
            cluster.crash("host-0")
        cluster.run("cluster", "backup", cluster.dir / "backup")
        restore(cluster, cluster.dir / "backup")
        cluster.run("up")
        if cluster.await_state("vm", "db", "MISSING", "RUNNING")["state"] == "MISSING":
            print(cluster.run("vm", "recover", "db", "--timeout", "1m").stdout)
        state = cluster.await_state("vm", "db", "RUNNING", "STOPPED")["state"]
        print("RESULT: the guest that was started is", state)
        return state == "STOPPED"


finish(main)
