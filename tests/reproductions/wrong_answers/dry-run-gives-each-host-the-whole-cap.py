"""Four hosts with 16 MiB each are drained under one cap of 40 Mbit/s, which takes over 13 s, and a time limit of 8 s. The dry
run gives each host the whole cap and passes; the drain then ends incomplete. That breaks a promise (drains.md: "Otherwise it errs
toward failing"). With --control the four VMs are on one host, and the dry run fails as it should."""

import sys

from rig.cluster import finish
from rig.site_events import Site


def main():
    with Site("--hosts", 6) as c:
        for i in range(4):
            c.run("vm", "create", f"vm-{i}", "--on", f"host-{0 if '--control' in sys.argv else i}", "--memory", "16MiB")
        drain = ("drain", "host-0", "host-1", "host-2", "host-3", "--cap", "40Mbit/s", "--time-limit", "8s")
        dry = c.say(*drain, "--dry-run")
        done = c.run(*drain, check=False)
        print(f"$ baton {' '.join(drain)}   -> exit {done.returncode}", *done.stdout.splitlines()[-7:], sep="\n")
        assert dry.returncode in (0, 1) and done.returncode in (0, 1)
        return dry.returncode == 0 and done.returncode == 1


finish(main)
