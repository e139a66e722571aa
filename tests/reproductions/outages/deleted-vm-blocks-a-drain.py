"""Simulator seed 87200180, on real processes. A VM's first attempt goes to a host that is then switched off, and the VM
lands on another. It is deleted, and its process ends. But it keeps its slot for as long as the unrelated host is away, so
the drain of a healthy host onto that slot waits for ever, whatever its deadline. Nor can the empty host be made safe to
reboot. With --control the absent host comes back for a moment before the deletion."""

import sys

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site

TIMED = True


def main():
    with Site("--hosts", 3, "--slots", 1) as c:
        c.run("vm", "create", "old", "--on", "host-0", *SMALL, "--devices", 1, "--initial", "64KiB", "--load", "2s")
        name = c.json("migrate", "old", "--no-wait")["name"]
        show = lambda: c.ask("migration", "show", name)
        assert wait(lambda: show().get("progress", {}).get("phase") == "PHASE_PRECOPY", 10)
        away = show()["destination"]
        spare = "host-1" if away == "host-2" else "host-2"
        c.power_off(away)
        assert wait(lambda: show()["state"] == "COMPLETED", 30) and c.runners("old") == [spare]
        c.run("host", "cordon", away, "--reason", "it is off for repair")
        if "--control" in sys.argv:
            c.start(away)
            c.run("host", "safe-to-reboot", away, "--wait", "20s")
            c.power_off(away)
        c.await_host(away, "UNREACHABLE")
        c.run("vm", "delete", "old", "--no-wait")
        assert wait(lambda: not c.pids("baton-vm"), 10), "the deleted VM still has a process"
        print(f"{away} is off. The deleted VM has no process, so {spare} is empty")

        assert wait(lambda: c.run("vm", "create", "db", "--on", "host-0", *SMALL, check=False).returncode == 0, 10)
        c.run("drain", "host-0", "--deadline", "5s", "--no-wait")
        moved = wait(lambda: c.runners("db") == [spare], 45)
        print(f"drained onto {spare} within 45 s:", bool(moved))
        if not moved:
            c.say("vm", "list")
            c.say("drain", "list")
            c.say("vm", "create", "new", "--on", spare, *SMALL)
            c.say("host", "safe-to-reboot", spare)
            c.start(away)
            assert wait(lambda: c.runners("db") == [spare], 30), "stuck for some other reason"
            print(f"drained once {away} is back")
        return not moved


finish(main)
