"""A migration to a named host is still queued when that host dies. Its deadline never starts, so it holds its VM for ever. A
drain of the VM's own, healthy host then never ends, beside empty hosts, and gives no reason. docs/promises.md: "An
unreachable destination does not pin the VM". With --control the migration has left the queue when the host dies."""

import sys

from rig.cluster import finish, wait
from rig.migration_probe import Lab
from rig.site_events import SMALL


def main():
    with Lab("--hosts", 5) as c:
        c.set_flag("controller-0", "--fleet-limit", "2" if "--control" in sys.argv else "1")
        c.restart("controller-0")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "2s", "--timeout", "20s")
        c.run("vm", "create", "slow", "--on", "host-1", *SMALL, "--devices", 1, "--load", "8s")
        ahead = c.begin("slow", "--to", "host-2")
        assert wait(lambda: c.migration(ahead).get("state") == "RUNNING", 10)
        c.begin("db", "--to", "host-3", "--deadline", "5s")
        assert "--control" not in sys.argv or wait(lambda: c.stat("host-0", "db").get("tracking"), 5)
        c.power_off("host-3")
        assert c.await_end(ahead, 30)["state"] == "COMPLETED"
        drain = c.json("drain", "host-0", "--no-wait")["name"]
        finished = wait(lambda: c.ask("drain", "show", drain).get("state") == "FINISHED", 45)
        c.say("drain", "show", drain)
        c.say("migration", "list")
        return not finished


finish(main)
