"""docs/cli.md: a dry run "counts every VM that is on its way to the hosts". host-0 is being drained, and its VM has begun to move to the
empty host-1. A cordon would withdraw that attempt now, but the VM may pause before there is one. So a dry run for host-1 must find no room for it.
With --control, the VM has landed first, and the drain must agree."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "5s")
        c.run("drain", "host-0", *(() if CONTROL else ("--no-wait",)))
        assert CONTROL or wait(lambda: c.ask("migration", "show", "db").get("state") == "RUNNING", 10)
        foretold = c.say("drain", "host-1", "--dry-run").returncode
        return foretold != 1 or (CONTROL and c.say("drain", "host-1").returncode != 1)


finish(main)
