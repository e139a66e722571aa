"""A watch "misses no ending". `baton migration watch --host` shows a migration that is queued on that host. The host dies and is
fenced, and the migration follows its VM and completes. The watch stays open, and its last word on the migration is QUEUED. With
--control, the watch is of the VM."""

import json
import subprocess

from rig.cluster import finish, wait
from rig.lost_records import CONTROL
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
        name = c.begin("db")
        which = ("--vm", "db") if CONTROL else ("--host", "host-0")
        command = ["baton", "--dir", c.dir, "migration", "watch", "--json", *which]
        watch = subprocess.Popen(command, stdout=open(c.top + "/watch", "w"))
        c.undo.append(watch.kill)
        states = lambda: [json.loads(line)["state"] for line in open(c.top + "/watch")]
        assert wait(states, 10) == ["QUEUED"]
        run = c.run_of("host-0")
        c.power_off("host-0")
        c.run("host", "fence", "host-0", "--powered-off", *run, "--timeout", "30s")
        assert wait(lambda: c.runners("db"), 20)
        c.run("migration", "cancel", ahead)
        assert c.await_end(name, 20)["state"] == "COMPLETED", outcome(c.migration(name))
        told = wait(lambda: "COMPLETED" in states(), 10)
        print(f"the migration has completed; the watch has said {states()}")
        return not told and watch.poll() is None


finish(main)
