"""`baton drain --help`: by default a drain runs as many migrations "as the links can carry"; a deadline runs from leaving the queue (P121).
Ten idle VMs each have 1 MiB of memory and 8 MiB of final state. Under the drain's cap each takes 4 s, of a deadline of 12 s. The drain
opens nearly all at once, since it counts only their first rounds. They wait in line for the cap with their deadlines running, fail twice,
and are blocked. With --control, the drain has --parallel 1, and finishes."""

import sys

from rig.cluster import finish
from rig.migration_probe import Lab

VMS = "count = 10\nmemory_mib = 1\n[[vms.devices]]\ncount = 2\ninitial_mib = 0.1\nfinal_kib = 4096"

TIMED = True


def main():
    with Lab("--hosts", 3) as c:
        c.create("a", "host-0", VMS)
        flags = ["--cap", "20Mbit/s", "--deadline", "12s", *(["--parallel", 1] if "--control" in sys.argv else [])]
        c.say("drain", "host-0", "--dry-run", *flags)
        done = c.run("drain", "host-0", *flags, check=False, timeout=120)
        print(*(line for line in done.stdout.splitlines() if not line.startswith("[")), sep="\n")
        return done.returncode != 0


finish(main)
