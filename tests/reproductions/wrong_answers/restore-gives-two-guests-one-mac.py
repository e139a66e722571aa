"""Since the backup, the guest "old" was deleted, and "new" was created with its MAC address. The store is restored, and the operator does
as the runbook says: adopts "new", and recovers what is missing. Both are accepted, so two guests run on one bridge with one address, which
networks.md says cannot be. With --control "new" has an address of its own."""

import shutil
import subprocess

from rig.cluster import finish, wait
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest, own_network

MAC = "52:54:00:00:00:01"


def lose_store_and_restore(cluster, backup):
    cluster.crash("store-0")
    shutil.rmtree(cluster.flag("store-0", "--data-dir"))
    subprocess.run(
        [*cluster.program("store-0")["command"], "--create", "--store-only"], check=True, capture_output=True
    )
    cluster.start_only("store-0")
    cluster.run("cluster", "restore", backup, "--timeout", "1m")


def main():
    with own_network("br0", "192.0.2.1/24"), cluster_with_images("--hosts", 1, "--bridge", "br0") as (cluster, _):
        Guest(cluster, "old", "--nic", f"br0,mac={MAC}")
        cluster.run("cluster", "backup", cluster.dir / "backup")
        cluster.run("vm", "delete", "old")
        Guest(cluster, "new", "--nic", f"br0,mac={'52:54:00:00:00:02' if CONTROL else MAC}")

        lose_store_and_restore(cluster, cluster.dir / "backup")
        cluster.await_state("vm", "old", "MISSING")
        assert wait(lambda: "new" in cluster.listing(), 30)
        for command in (("vm", "adopt", "new", "--on", "host-0"), ("vm", "recover", "--all")):
            print("$ baton", *command, "-> exit", cluster.run(*command, status=None).returncode)
        wait(lambda: [state for state, _ in cluster.listing().values()] == ["RUNNING"] * 2, 20)
        print(cluster.run("vm", "list").stdout)
        holders = [pid for pid, words in cluster.processes().items() if "qemu-system" in words[0] and MAC in str(words)]
        print(f"QEMUs with {MAC}:", len(holders))
        return len(holders) > 1


finish(main)
