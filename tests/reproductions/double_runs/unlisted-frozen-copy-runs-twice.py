"""As unlisted-copy-gives-its-name-twice, but what the list leaves out is a frozen VM that has moved since the backup. Every host is up and
no copy of it is listed, so the runbook's checks pass and `baton vm recover` is accepted. When the VM thaws, it runs twice. With --control,
there are four large VMs and not six, so the copy is listed."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

REGROWTH = "[[vms.devices.regrow]]\nmib = 0.001\nfirst_ms = 1.5\nstagger_ms = 1.5\njitter_ms = 1.5\n"
DEVICE = "[[vms.devices]]\ninitial_mib = 0.01\n" + REGROWTH * 60


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-1", *SMALL)
        c.backup("backup")
        with open(c.top + "/large.toml", "w") as file:
            file.write(f'[[vms]]\ngroup = "big"\ncount = {4 if CONTROL else 6}\nmemory_mib = 1\npacked = true\n')
            file.write(DEVICE * 16)
        c.run("vm", "create", "--file", file.name, "--on", "host-0")
        c.run("migrate", "db", "--to", "host-0")
        c.run("vm", "write", "db", 1, 7)
        with c.frozen(c.vm_pid("host-0", "db")):
            c.restore("backup")
            assert wait(lambda: set(c.hosts().values()) == {"UP"}, 40)
            c.await_vm("db", "MISSING")
            print("listed:", [(vm["name"], vm["state"]) for vm in c.json("vm", "list")])
            if c.say("vm", "recover", "db").returncode == 0:
                c.await_vm("db", "RUNNING")
        return c.runs_twice("db", 5)


finish(main)
