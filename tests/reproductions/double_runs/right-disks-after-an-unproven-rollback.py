"""The store comes up on an old disk, and the controller that signed the hosts' positions has been revoked. Every host says that
writes are lost, and cannot prove it. As the runbook says, "all else goes on", and a VM migrates. The operator then follows the
runbook, and mounts the right disk. No host was given a position while it acted on the old disk, so none shows that anything happened
there. The right disk is trusted, the VM is started again on its old host, and it runs twice. With --control nothing is revoked."""

import shutil
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

HOSTS = ("host-0", "host-1", "host-2")


def main():
    with Fleet("--hosts", 3, "--controller-count", 2) as c:
        c.stop("controller-1")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.copy_store_disk("old")
        c.run("vm", "write", "db", 1, 111)
        time.sleep(3)
        for name in (*HOSTS, "controller-0", "store-0"):
            c.stop(name)
        shutil.copytree(c.dir + "/store-0/data", c.top + "/right")

        c.mount_store_disk("old")
        c.start("store-0", "controller-1")
        if not CONTROL:
            c.run("revoke", "controller:controller-0", "--reason", "stolen")
        c.start(*HOSTS)
        assert wait(lambda: c.serves("db", 1, 111), 30) or c.runners("db") == ["host-0"]
        time.sleep(3)
        c.say("cluster", "show")
        moved = c.run("migrate", "db", "--to", "host-1", "--deadline", "10s", check=False).returncode == 0
        print("db moved:", moved, "| write:", c.guest(("host-1" if moved else "host-0") + "/run", "db", "write 1 222"))
        time.sleep(1)

        c.stop("store-0")
        c.mount_store_disk("right")
        c.start("store-0")
        twice = c.runs_twice("db", 15)
        time.sleep(2)
        c.say("cluster", "show")
        c.say("vm", "list")
        c.say("vm", "read", "db", 1)
        return twice


finish(main)
