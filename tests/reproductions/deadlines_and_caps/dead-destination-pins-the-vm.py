"""A VM is being copied to a host that then goes away, long before any pause. The migration never ends: not at its deadline,
and not when it is cancelled. Until that host returns or is fenced, the VM cannot be moved to a third, healthy host or
deleted, and its own healthy host cannot be drained. docs/promises.md: "An unreachable destination does not pin the VM".
With --control the migration is cancelled just before the host goes away."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--initial", "64KiB", "--load", "3s")
        assert c.guest("host-0/run", "db", "write 1 111") == "ok"
        name = c.json("migrate", "db", "--to", "host-1", "--deadline", "10s", "--no-wait")["name"]
        show = lambda: c.ask("migration", "show", name)
        assert wait(lambda: show().get("progress", {}).get("phase") == "PHASE_PRECOPY", 10)
        if "--control" in sys.argv:
            c.run("migration", "cancel", name)
        c.power_off("host-1")
        time.sleep(15)
        print("5 s after its deadline:", show()["state"], "-", show().get("waiting_for"))
        c.run("migration", "cancel", name, "--timeout", "3s", "--no-wait", check=False)
        c.run("drain", "host-0", "--no-wait")
        moved = wait(lambda: c.runners("db") == ["host-2"] and c.serves("db", 1, 111), 45)
        print("drained onto the healthy host-2 within 45 s:", bool(moved))
        if not moved:
            c.say("migration", "list")
            c.say("drain", "list")
            c.say("migrate", "db", "--to", "host-2")
            c.say("vm", "delete", "db")
            c.start("host-1")
            assert wait(lambda: c.runners("db") in (["host-1"], ["host-2"]), 30), "stuck for some other reason"
            print("drained once host-1 is back")
        return not moved


finish(main)
