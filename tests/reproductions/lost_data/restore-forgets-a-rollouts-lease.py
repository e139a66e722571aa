"""A rollout is begun after the backup, and its command is at work on an emptied host when the store is lost and restored.
The host has no cordon any more, so it takes new VMs, and the command then reboots it under them. The host should stay out
of service. With --control the backup is taken while the command runs."""

import os

from rig.cluster import finish, wait
from rig.everyday import CONTROL
from rig.maintained_fleet import Maintained
from rig.site_events import SMALL


def main():
    with Maintained("--hosts", 3) as c:
        backup = c.top + "/backup"
        patch = c.script("patch", f'cd {c.top}\n: > begun\nuntil [ -e fetched ]; do sleep 0.1; done\n{c.reboot} "$1"')
        if not CONTROL:
            c.run("cluster", "backup", backup)
        flags = ("--parallel", 1, "--lease-time", "1h", "--exec", patch + " $1")
        worker = c.in_background("rollout", "start", "kernel", "host-0", *flags)
        assert wait(lambda: os.path.exists(c.top + "/begun"), 60), worker.said()
        if CONTROL:
            c.run("cluster", "backup", backup)
        c.lose_store_and_restore(backup)
        assert wait(lambda: c.ask("cluster", "show").get("restore", "0") != "0", 60)
        assert wait(lambda: [host["state"] for host in c.ask("host", "list")] == ["UP"] * 3, 60)
        c.run("vm", "create", "web", "--count", 6, *SMALL)
        open(c.top + "/fetched", "w").close()
        assert wait(lambda: c.reboots, 60), worker.said()
        print("reboots, and the guests that ran there:", c.reboots)
        return any(guests for _, guests in c.reboots)


finish(main)
