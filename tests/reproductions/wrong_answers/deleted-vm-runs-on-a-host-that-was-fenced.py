"""A backup is taken while a host is fenced. The host is repaired, and a VM moves to it. After a restore its agent is refused, and
the controller knows that it holds VMs. `baton vm delete` prints that the VM is deleted and exits with 0, but the VM runs on. With
--control the host is fenced again first, as the runbook says, which lets its agent in."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.power_off("host-1")
        c.run("host", "fence", "host-1", "--powered-off", *c.run_of("host-1"))
        c.backup("backup")
        c.start("host-1")
        c.await_host("host-1", "UP")
        c.run("migrate", "db", "--to", "host-1")
        time.sleep(1)
        c.restore("backup")
        assert wait(lambda: c.ask("host", "show", "host-1").get("refused_agent"), 30), "its agent is not refused"
        c.say("host", "show", "host-1")
        if CONTROL:
            c.run("host", "fence", "host-1", "--powered-off", *c.run_of("host-1"))
            c.await_vm("db", "RUNNING")

        deletion = c.in_background("vm", "delete", "db")
        if not wait(lambda: deletion.poll() is not None, 20):
            assert not CONTROL and "host-1" in c.json("vm", "show", "db")["waiting_for"]
            return False
        print(f"$ baton vm delete db\n{deletion.communicate()[0]}-> exit {deletion.returncode}")
        time.sleep(5)
        print("db runs on", c.runners("db"))
        return deletion.returncode == 0 and c.runners("db")


finish(main)
