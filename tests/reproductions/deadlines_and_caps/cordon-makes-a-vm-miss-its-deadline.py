"""A VM needs 75 s to be copied under its host's cap, and has 90. After 24 s its destination is cordoned. The attempt is withdrawn because over a minute
is left "to start again", which is too little, so the migration fails with `deadline` although no fault occurred and
another host was free. With the default deadline, this can happen to any VM that needs over a minute. With --control the
cordon comes 10 s later, and the VM lands in time."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import Site


def main():
    with Site("--hosts", 3) as c:
        c.run(
            "vm",
            "create",
            "db",
            "--on",
            "host-0",
            "--memory",
            "64MiB",
            "--devices",
            1,
            "--initial",
            "64KiB",
            "--load",
            "45s",
        )
        c.run("host", "set", "host-0", "--cap", "7.5Mbit/s")
        time.sleep(2)  # Until the host has heard of it.
        name = c.json("migrate", "db", "--deadline", "90s", "--no-wait")["name"]
        show = lambda: c.ask("migration", "show", name)
        assert wait(lambda: show()["state"] == "RUNNING", 10)
        time.sleep(34 if "--control" in sys.argv else 24)
        c.run("host", "cordon", show()["destination"], "--reason", "maintenance")
        assert wait(lambda: show()["state"] in ("COMPLETED", "FAILED"), 80)
        print(show()["state"], "after", show()["attempts"], "attempts", show().get("failure", ""))
        return show()["state"] == "FAILED"


finish(main)
