"""docs/cli.md: `--dry-run` "says whether the VMs fit", and exits with 1 if some do not. host-0 is being drained, and its VM has begun to move to the
empty host-1. A dry run for host-1 counts that VM, finds no room for it, and exits with 1. But a cordon withdraws such an attempt (docs/control.md),
so the drain itself finishes with no VM. With --control, the VM has landed first, and both exit with 1."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "5s")
        c.run("drain", "host-0", *(() if CONTROL else ("--no-wait",)))
        assert CONTROL or wait(lambda: c.ask("migration", "show", "db").get("state") == "RUNNING", 10)
        return c.say("drain", "host-1", "--dry-run").returncode != c.say("drain", "host-1").returncode


finish(main)
