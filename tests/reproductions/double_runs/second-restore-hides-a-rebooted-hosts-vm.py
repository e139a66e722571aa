"""A backup from before a host joined is restored, and that host reboots, which empties its run directory. So it draws
a new lock id. A VM moves there. Then the newer backup is restored, which has the host's first lock id. The agent is
refused, and is told that its --run-dir holds the VMs of another host, and to give it its own. That is not true. With
another --run-dir it gets in, since it looks only for locks of the first id. Every host is then up, the VM is listed as
missing, and `vm recover` runs it twice. Now it must get in by itself. With --control, the host does not reboot."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        shown = lambda: c.ask("host", "show", "host-2")
        runs_in = lambda folder: '"running"' in c.guest(folder, "db", "stat")
        c.run("vm", "create", "db", *SMALL, "--on", "host-0")
        c.backup("monday")
        c.add_machine("host-2", "host-0")
        c.run("certs", "--dir", c.dir + "/certs", "--role", "host", "host-2")
        c.set_flag("host-2", "--name", "host-2")
        c.set_flag("host-2", "--certs", c.dir + "/certs/host-host-2")
        c.describe_machine("host-2", "uuid-of-host-2", "first-boot")
        c.start("host-2")
        c.await_host("host-2", "UP")
        c.backup("friday")

        if not CONTROL:
            c.power_off("host-2")
            c.wipe("host-2", "run")
            c.describe_machine("host-2", "uuid-of-host-2", "second-boot")
        c.restore("monday")
        if not CONTROL:
            c.start("host-2")
        c.await_host("host-2", "UP")
        c.await_vm("db", "RUNNING")
        c.run("migrate", "db", "--to", "host-2")
        c.run("vm", "write", "db", 7, 42)

        c.restore("friday")
        assert wait(lambda: shown().get("state") == "UP" or shown().get("refused_agent"), 60)
        print("refusal:", refusal := shown().get("refused_agent"))
        if refusal and "Give it its own" in refusal:
            c.set_flag("host-2", "--run-dir", c.dir + "/host-2/run2")
            c.restart("host-2")
            if wait(lambda: set(c.hosts().values()) == {"UP"} and c.vm_state("db") == "MISSING", 90):
                c.say("host", "list")
                c.say("vm", "recover", "db")
                wait(lambda: runs_in("host-0/run"), 30)
        folders = [folder for folder in ("host-0/run", "host-1/run", "host-2/run", "host-2/run2") if runs_in(folder)]
        print("slot 7, by where it runs:", {folder: c.guest(folder, "db", "read 7") for folder in folders})
        return len(folders) != 1 or refusal


finish(main)
