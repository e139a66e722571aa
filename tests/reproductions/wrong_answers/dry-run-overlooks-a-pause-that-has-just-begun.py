"""docs/cli.md: `--dry-run` "says whether the VMs fit", and exits with 1 if some do not. host-0 is being drained, and its VM has paused for its
switchover to the empty host-1. A cordon no longer stops it. A dry run for host-1 leaves it out all the same, and exits with 0. The drain
then has no room for it, and exits with 1. With --control, the VM has landed first, and both exit with 1."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL
from rig.migration_probe import Lab

SPEC = "memory_mib = 4\n[[vms.devices]]\ncount = 1\ninitial_mib = 0.01\nstop_ms = 4000"


def main():
    with Lab("--hosts", 2) as c:
        vm = c.create("db", "host-0", SPEC)
        c.run("drain", "host-0", "--pause-budget", "30s", *(() if CONTROL else ("--no-wait",)))
        assert CONTROL or wait(lambda: c.stat("host-0", vm, 0.5).get("state") != "running", 20), "it was never paused"
        return c.say("drain", "host-1", "--dry-run").returncode != c.say("drain", "host-1").returncode


finish(main)
