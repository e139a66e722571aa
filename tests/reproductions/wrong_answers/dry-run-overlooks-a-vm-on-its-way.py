"""docs/cli.md: `--dry-run` "says whether the VMs fit", and exits with 1 if some do not. A VM is migrating between two hosts that are both to be drained,
and the only other host is full. The dry run says that every VM would move, and exits with 0. The drain then leaves that VM behind. With --control,
the migration is over before the dry run."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3, "--slots", 1) as c:
        c.run("vm", "create", "web", "--on", "host-2", *SMALL)
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "4s")
        c.run("migrate", "db", "--to", "host-1", *(() if CONTROL else ("--no-wait",)))
        assert CONTROL or wait(lambda: c.ask("migration", "show", "db").get("state") == "RUNNING", 10)
        foretold = c.say("drain", "host-0", "host-1", "--dry-run").returncode
        assert c.say("drain", "host-0", "host-1").returncode == 1
        return foretold == 0


finish(main)
