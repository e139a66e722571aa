"""No host is overbooked (P45). A host of two slots runs two VMs that the backup lacks. After the restore they take no slot, so the host is
given another, and runs three. With --control, the two are adopted first."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3, "--slots", 2) as c:
        c.backup("backup")
        c.run("vm", "create", "new", "--count", 2, "--on", "host-0", *SMALL)
        c.restore("backup")
        assert wait(lambda: set(c.hosts().values()) == {"UP"}, 30)
        for vm in ("new-0", "new-1") if CONTROL else ():
            c.run("vm", "adopt", vm, "--on", "host-0")
        c.say("vm", "create", "more", "--on", "host-0", *SMALL)
        running = [vm for vm in ("new-0", "new-1", "more") if c.runners(vm) == ["host-0"]]
        print("host-0 runs", running)
        return len(running) > 2


finish(main)
