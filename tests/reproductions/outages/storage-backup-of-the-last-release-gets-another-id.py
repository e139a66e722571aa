"""A snapshot of the storage is taken before the upgrade from 0.3.0, and restored after it exactly as storage.md says. No guest boots, and no mark
is offered to accept. The first agent has given the folder a new id, and the note points to a section that the runbook does not have.

It breaks "the stores, backups, claims and disks of every release open as they are" (upgrading.md), and the steps for restoring a storage.
An agent creates `storage-id` wherever it finds none, even if its record names a storage. With --control the snapshot is taken after the upgrade.
"""

import contextlib
import re

from rig.storages import CONTROL, HOSTS, copy, own_images, quiet_cluster, restart_agent, say, shown, storage_of
from rig.cluster import finish, wait
from rig.qemu_guests import images
from support.real_guests import Guest, qemu_img
from support.releases import programs_of
from support.upgrade import command_line_of, upgrade, upgrade_control_plane

RELEASE = "76e21036"


def main():
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(images())
        qemu_img("create", f"{folder}/db.raw", "8M")
        with command_line_of(programs_of(RELEASE)):
            cluster = stack.enter_context(quiet_cluster("--images", folder))
            own_images(cluster, folder)
            guest = Guest(cluster, "db", "--disk", "db.raw")
            assert guest.ask("write 1 11") == "ok"
        storage, snapshot = cluster.dir / "storage", cluster.dir / "snapshot"
        if not CONTROL:
            copy(storage, snapshot)
        upgrade_control_plane(cluster)
        for host in HOSTS:
            upgrade(cluster, host, until="attached")
            storage_of(cluster, host)
        if CONTROL:
            copy(storage, snapshot)

        cluster.run("vm", "stop", "db", "--force")
        storage.rename(cluster.dir / "spoiled")
        snapshot.rename(storage)
        for host in HOSTS:
            restart_agent(cluster, host)
        cluster.run("vm", "start", "db", "--no-wait")

        def boots():
            vm = shown(cluster, "vm", "db")
            if mark := re.search(r"--mark (\d+)", vm.get("waiting_for", "")):
                cluster.run("storage", "accept", storage, "--mark", mark[1])
            return vm["state"] == "RUNNING"

        booted = wait(boots, 30)
        say(cluster, "vm", "list")
        print({host: storage_of(cluster, host)["id"] for host in HOSTS})
        return not booted


finish(main)
