"""docs/api.md: a drain is FINISHED when "every VM has left". A VM moves to host-1 after a backup. The store is restored while host-1's
agent is down, so the controller knows that it has not heard what host-1 holds. A drain of host-1 is FINISHED at once all the same, and
`baton drain watch` exits with 0. The VM runs there throughout, and is never moved, even when the agent is back.
With --control, the agent is back before the drain."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("cluster", "backup", c.top + "/backup")
        c.run("migrate", "db", "--to", "host-1")
        c.stop("host-1")
        c.lose_store_and_restore(c.top + "/backup")
        c.await_host("host-0", "UP")
        c.await_host("host-2", "UP")

        def bring_back():
            c.start("host-1")
            assert wait(lambda: c.ask("vm", "show", "db").get("state") in ("RUNNING", "MIGRATING"), 30)

        if "--control" in sys.argv:
            bring_back()
        drain = c.json("drain", "host-1", "--no-wait")["name"]
        time.sleep(3)
        if "--control" not in sys.argv:
            bring_back()
        c.say("drain", "watch", drain)
        time.sleep(3)
        c.say("vm", "list")
        print("db runs on", c.runners("db"))
        return c.ask("drain", "show", drain)["state"] == "FINISHED" and c.runners("db") == ["host-1"]


finish(main)
