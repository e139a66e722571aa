"""Three VMs cannot move live between two legacy hosts, and allow a restart. The other host has one free slot. The dry run counts
on that slot for each of them and passes; the drain restarts one and leaves two. That breaks a promise (drains.md: it exits with 1 if
"no host has room for the VM"). With --control the other host has three free slots, and both succeed."""

import sys

from rig.cluster import finish
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2, "--legacy-hosts", 2, "--slots", 3) as c:
        regrows = ("--devices", 1, "--regrow", "16KiB", "--regrow-times", 1)
        c.run("vm", "create", "web", "--count", 3, "--on", "host-0", *SMALL, *regrows, "--when-stuck", "restart")
        if "--control" not in sys.argv:
            c.run("vm", "create", "other", "--count", 2, "--on", "host-1", *SMALL)
        dry = c.say("drain", "host-0", "--dry-run")
        done = c.run("drain", "host-0", check=False, timeout=90)
        print(f"$ baton drain host-0   -> exit {done.returncode}", *done.stdout.splitlines()[-7:], sep="\n")
        assert dry.returncode in (0, 1) and done.returncode in (0, 1)
        return dry.returncode == 0 and done.returncode == 1


finish(main)
