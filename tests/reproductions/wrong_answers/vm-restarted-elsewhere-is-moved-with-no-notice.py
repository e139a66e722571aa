"""A VM asks for 10 s of notice. An operator restarts it elsewhere, and it comes to a host that an older rollout has yet to
begin. The rollout then moves it at once, though no planned move had been shown to it before. That breaks a promise (policies.md: "The
notice counts from when that first shows"). With --control it comes to that host by a migration, and gets its notice."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site

NOTICE = 10


def main():
    with Site("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--notice", f"{NOTICE}s")
        c.run("rollout", "start", "kernel", "host-1", "host-2", "--max-hosts", 1)
        assert (first := wait(lambda: [h["spec"]["name"] for h in c.json("host", "list") if h["safe_to_reboot"]], 20))
        second = "host-2" if first == ["host-1"] else "host-1"
        time.sleep(NOTICE)  # The first host is in maintenance.
        vm = lambda: c.json("vm", "show", "db")
        assert not vm().get("planned_move")
        unplanned = time.monotonic()
        if "--control" in sys.argv:
            c.run("migrate", "db", "--to", second, "--emergency")
        else:
            c.run("vm", "restart", "db", "--elsewhere")
        assert vm()["host"] == second
        print(f"it runs on {second}, and its planned move is", vm()["planned_move"])
        c.run("rollout", "done", "kernel", first[0])
        assert wait(lambda: any(m["drain"] and m["attempts"] for m in c.json("migration", "list")), 40)
        had = time.monotonic() - unplanned
        print(
            f"the rollout began to move it at most {had:.1f} s after it last had no planned move; it asks for {NOTICE} s"
        )
        return had < NOTICE - 1


finish(main)
