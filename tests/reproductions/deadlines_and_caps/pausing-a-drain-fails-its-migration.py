"""docs/api.md: "A paused drain starts no migration, and lets the running ones end". A drain of ten hosts has a cap of 40 Mbit/s, under
which its one running migration needs 14 s of its 25. The drain is paused. Five seconds later that migration is held to a tenth of the cap,
though nothing else sends, and it fails at its deadline, blaming a cap that no operator set. With --control, the drain is not paused."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import Site


def main():
    with Site("--hosts", 11) as c:
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "64MiB")
        drain = c.json(
            "drain", *(f"host-{i}" for i in range(10)), "--cap", "40Mbit/s", "--deadline", "25s", "--no-wait"
        )["name"]
        assert wait(lambda: c.ask("migration", "show", "db").get("state") == "RUNNING", 10)
        name = c.json("migration", "show", "db")["name"]
        time.sleep(1)
        if "--control" not in sys.argv:
            c.run("drain", "pause", drain)
        assert wait(lambda: c.ask("migration", "show", name).get("state") in ("COMPLETED", "FAILED"), 45)
        c.say("migration", "explain", name)
        return c.json("migration", "show", name)["state"] == "FAILED"


finish(main)
