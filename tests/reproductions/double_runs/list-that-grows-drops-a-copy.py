"""`db` has moved since the backup, to a host with six VMs of large specs that the backup lacks. Two of those, and `db`,
are frozen when the host first reports. A frozen copy is listed without its spec, so the list fits. The two thaw, the
list overflows, and `db` drops out of it. Only a first report counts as cut short, so `vm recover db` is accepted with
every host up, and `db` runs twice once it thaws. With --control, the two stay frozen."""

import os
import signal

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

REGROWTH = "[[vms.devices.regrow]]\nmib = 0.001\nfirst_ms = 1.5\nstagger_ms = 1.5\njitter_ms = 1.5\n"
DEVICE = "[[vms.devices]]\ninitial_mib = 0.01\n" + REGROWTH * 60


def main():
    with Fleet("--hosts", 3) as c:
        listed = lambda: [vm["name"] for vm in c.json("vm", "list", "--state", "unrecorded")]
        c.run("vm", "create", "db", "--on", "host-1", *SMALL)
        c.backup("backup")
        with open(c.top + "/large.toml", "w") as file:
            file.write('[[vms]]\ngroup = "big"\ncount = 6\nmemory_mib = 1\npacked = true\n' + DEVICE * 16)
        c.run("vm", "create", "--file", file.name, "--on", "host-0")
        c.run("migrate", "db", "--to", "host-0")
        large = [c.vm_pid("host-0", vm) for vm in ("big-0", "big-1")]
        with c.frozen(c.vm_pid("host-0", "db")):
            for pid in large:
                os.kill(pid, signal.SIGSTOP)
            c.restore("backup")
            assert wait(lambda: set(c.hosts().values()) == {"UP"}, 30) and "db" in listed()
            for pid in () if CONTROL else large:
                os.kill(pid, signal.SIGCONT)
            wait(lambda: "db" not in listed(), 5)
            print("listed:", listed())
            c.say("vm", "recover", "db")
            wait(lambda: c.vm_state("db") == "RUNNING", 3)
        return c.runs_twice("db", 3)


finish(main)
