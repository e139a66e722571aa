"""A migration has been queued for longer than its deadline and 15 s, which is allowed. Its source then dies, and is fenced.
src/control/README.md says that it "follows the VM". Instead it fails at once, and says that no heartbeat has come from the VM's
new host for all that time, though that host was up and heard throughout. With --control the source dies after a short wait."""

import sys
import time

from rig.cluster import finish, wait
from rig.migration_probe import Lab, outcome
from rig.site_events import SMALL


def main():
    with Lab("--hosts", 5) as c:
        c.set_flag("controller-0", "--fleet-limit", "1")
        c.restart("controller-0")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--timeout", "20s")
        c.run("vm", "create", "slow", "--on", "host-1", *SMALL, "--devices", 1, "--load", "100s")
        ahead = c.begin("slow", "--to", "host-2", "--deadline", "10m")
        assert wait(lambda: c.migration(ahead).get("state") == "RUNNING", 10)
        name = c.begin("db", "--deadline", "5s")
        time.sleep(1 if "--control" in sys.argv else 22)
        assert c.migration(name)["state"] == "QUEUED"
        run = c.run_of("host-0")
        c.power_off("host-0")
        c.run("host", "fence", "host-0", "--powered-off", *run, "--timeout", "30s")
        assert wait(lambda: c.runners("db"), 20)
        c.run("migration", "cancel", ahead)
        migration = c.await_end(name, 20)
        print(outcome(migration))
        assert migration["state"] in ("COMPLETED", "FAILED")
        return migration["state"] == "FAILED"


finish(main)
