"""During the upgrade from 0.3.0, one host is upgraded as a trial and then put back on 0.3.0. The others are upgraded. Baton now takes every host
for new, and seals a VM's claims. When its host is fenced, that VM stays down beside the old host's room, with "vms/db/65 is damaged".

It breaks "no old claims are deleted while a host is of 0.3.0" and "VMs can be created, moved and fenced meanwhile" (upgrading.md).
A host counts as old only if its record has no storage, and the record keeps the one that the new agent reported.
With --control that host is never upgraded.
"""

import contextlib

from rig.storages import CONTROL, quiet_cluster, say, shown, storage_of
from rig.cluster import finish, wait
from support.cluster import SMALL
from support.releases import programs_of
from support.upgrade import command_line_of, upgrade, upgrade_control_plane

RELEASE = "76e21036"
OLD = programs_of(RELEASE)


def main():
    with contextlib.ExitStack() as stack:
        with command_line_of(OLD):
            cluster = stack.enter_context(quiet_cluster())
            cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
            cluster.run("vm", "write", "db", 1, 111)
        upgrade_control_plane(cluster)
        if not CONTROL:
            upgrade(cluster, "host-2", until="attached")
            storage_of(cluster, "host-2")
            upgrade(cluster, "host-2", OLD, until="attached")
        for host in ("host-0", "host-1"):
            upgrade(cluster, host, until="attached")
            storage_of(cluster, host)
        for move in range(1, 37):
            cluster.run("migrate", "db", "--to", f"host-{move % 2}", "--pause-budget", "5s")
        say(cluster, "host", "list")

        cluster.run("host", "cordon", "host-1", "--reason", "maintenance")
        cluster.crash("host-0")
        cluster.fence("host-0")
        runs = wait(lambda: (vm := shown(cluster, "vm", "db"))["state"] == "RUNNING" and vm["host"] == "host-2", 30)
        say(cluster, "vm", "list")
        return not runs


finish(main)
