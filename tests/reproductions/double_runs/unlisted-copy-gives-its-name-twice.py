"""After a restore, a host's list of unrecorded VMs is cut off at 256 KiB or 1,000 VMs, and the host still counts as having reported.
Six VMs with large specs and `db` were made after the backup. With every host up, `db` is not listed, and `baton vm create db` starts a
second VM of that name. With --control, there are four large ones."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

REGROWTH = "[[vms.devices.regrow]]\nmib = 0.001\nfirst_ms = 1.5\nstagger_ms = 1.5\njitter_ms = 1.5\n"
DEVICE = "[[vms.devices]]\ninitial_mib = 0.01\n" + REGROWTH * 60


def main():
    with Fleet("--hosts", 3) as c:
        c.backup("backup")
        with open(c.top + "/large.toml", "w") as file:
            file.write(f'[[vms]]\ngroup = "big"\ncount = {4 if CONTROL else 6}\nmemory_mib = 1\npacked = true\n')
            file.write(DEVICE * 16)
        c.run("vm", "create", "--file", file.name, "--on", "host-0")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.restore("backup")
        assert wait(lambda: set(c.hosts().values()) == {"UP"}, 30)
        print("listed:", [vm["name"] for vm in c.json("vm", "list")])
        c.say("vm", "create", "db", "--on", "host-1", *SMALL)
        return c.runs_twice("db", 2)


finish(main)
