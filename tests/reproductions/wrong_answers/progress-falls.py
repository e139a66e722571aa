"""A migration and its drain are over 90% done when the controller restarts. Their `percent_done` then falls to 0, and that
of a migration which has failed stays there. The API once promised that it never falls; the promise was narrowed to one
run of one controller after an audit found this. With --control the controller is not restarted."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import Site


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", "--devices", 1, "--initial", "64KiB", "--load", "60s")
        drain = c.json("drain", "host-0", "--no-wait")["name"]
        assert wait(lambda: c.ask("migration", "show", "db").get("percent_done", 0) > 90, 20)
        name = c.ask("migration", "show", "db")["name"]
        c.run("drain", "pause", drain)
        c.run("migration", "cancel", name)
        look = lambda: [
            c.ask(kind, "show", each).get("percent_done") for kind, each in (("migration", name), ("drain", drain))
        ]
        before = look()
        if "--control" not in sys.argv:
            c.restart("controller-0")
        assert wait(lambda: c.ask("drain", "show", drain), 30)
        time.sleep(5)
        after = look()
        print("the migration and the drain:", before, "and then", after)
        return any(now < then - 1 for then, now in zip(before, after) if None not in (then, now))


finish(main)
