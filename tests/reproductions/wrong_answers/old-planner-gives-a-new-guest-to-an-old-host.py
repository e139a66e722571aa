"""One machine that has both a controller and an agent is upgraded from 0.3.0, as upgrading.md allows, and a guest is created on it. The other
controller, which is still of 0.3.0, is the planner. When that machine dies, the guest is given to a host of 0.3.0, and boots without its UUID.

It breaks "a guest that is created on an upgraded host runs only on upgraded hosts" (CHANGELOG.md), and "the guest sees its UUID"
(cloud-images.md). Other new settings mark the machine type, which an old controller compares; `hardware_version` does not.
With --control both controllers are upgraded first.
"""

import contextlib
import signal
import time

from rig.storages import CONTROL, quiet_cluster, say, shown
from rig.cluster import finish, wait
from rig.qemu_guests import images
from support.real_guests import BOOT, Guest
from support.releases import programs_of
from support.upgrade import command_line_of, upgrade, upgrade_store

RELEASE = "76e21036"


def main():
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(images())
        with command_line_of(programs_of(RELEASE)):
            cluster = stack.enter_context(quiet_cluster("--images", folder, "--controller-count", 2))
        upgrade_store(cluster)
        cluster.kill("controller-0", signal.SIGTERM)
        # The other is then the planner, if it was not before.
        time.sleep(5)
        for controller in ("controller-0", "controller-1") if CONTROL else ("controller-0",):
            upgrade(cluster, controller, until="serving")
        upgrade(cluster, "host-0", until="attached")
        new = ("--controllers", cluster.controllers[0], "--certs", cluster.operator)
        assert wait(lambda: cluster.json(*new, "host", "show", "host-0")["spec"]["version"] != "0.2.0", 30)
        boot = ("--kernel", "kernel", "--initrd", "initrd", "--append", BOOT, "--memory", "128MiB")
        cluster.run(*new, "vm", "create", "web", "--on", "host-0", *boot)
        guest = Guest.existing(cluster, "web")

        def sees():
            guest.stat()
            guest.succeeds("echo uuid=$(cat /sys/class/dmi/id/product_uuid)=")
            return guest.console_log().read_text(errors="replace").rpartition("uuid=")[2].partition("=")[0]

        before = sees()
        cluster.crash("host-0")
        cluster.fence("host-0")
        runs = wait(lambda: (vm := shown(cluster, "vm", "web"))["state"] == "RUNNING" and vm["host"] != "host-0", 20)
        say(cluster, *new, "vm", "list")
        say(cluster, *new, "host", "list")
        if not runs:
            return False
        after = sees()
        print(f"Its UUID was '{before}', and is '{after}'")
        return after != before


finish(main)
