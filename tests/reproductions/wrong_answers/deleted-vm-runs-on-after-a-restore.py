"""A VM moves after the backup, and its old host is away when the store is restored. An operator deletes the VM. When the old host
returns, `baton vm delete` prints that the VM is deleted and exits with 0, but the VM runs on, on a host that is up and has
listed it all along. With --control the old host is there before the VM is deleted."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.backup("backup")
        c.run("migrate", "db", "--to", "host-1")
        time.sleep(1)
        c.power_off("host-0")
        c.restore("backup")
        c.await_host("host-1", "UP")
        if CONTROL:
            c.start("host-0")
            c.await_vm("db", "RUNNING")

        deletion = c.in_background("vm", "delete", "db")
        if not CONTROL:
            wait(lambda: c.vm_state("db") == "DELETING", 10)
            c.start("host-0")
            if not wait(lambda: deletion.poll() is not None, 10):
                assert "baton vm end db --on host-1" in c.json("vm", "show", "db")["waiting_for"]
                c.run("vm", "end", "db", "--on", "host-1")
        print(deletion.communicate(timeout=60)[0], "exit", deletion.returncode)
        assert deletion.returncode == 0
        time.sleep(5)
        c.say("vm", "list")
        print("db runs on", c.runners("db"))
        return deletion.returncode == 0 and c.runners("db")


finish(main)
