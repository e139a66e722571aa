"""A host has 180 VMs of very large specs that the backup lacks. Its list of them is larger than a controller takes in one
message, so after the restore it never reports, and none of them can be adopted. With --control, it has 20."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet

REGROWTH = "[[vms.devices.regrow]]\nmib = 0.001\nfirst_ms = 3600000.5\nstagger_ms = 1.5\njitter_ms = 1.5\n"
DEVICE = "[[vms.devices]]\ninitial_mib = 0.01\n" + REGROWTH * 60


def main():
    with Fleet("--hosts", 1, "--slots", 200) as c:
        c.backup("backup")
        for group in range(1 if CONTROL else 9):
            with open(c.top + "/large.toml", "w") as file:
                file.write(f'[[vms]]\ngroup = "big{group}"\ncount = 20\nmemory_mib = 1\npacked = true\n' + DEVICE * 20)
            c.run("vm", "create", "--file", file.name, "--on", "host-0")
        c.restore("backup")
        listed = wait(lambda: [vm["name"] for vm in c.ask("vm", "list", "--state", "unrecorded")], 40)
        print("listed:", listed, c.hosts())
        if not listed:
            return True
        assert wait(lambda: c.ask("vm", "adopt", listed[0], "--on", "host-0"), 30)
        c.await_vm(listed[0], "RUNNING")
        return False


finish(main)
