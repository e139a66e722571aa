"""A drain of two hosts restarts one VM of the first and moves another in a long pause. That host is given back while the
second still waits. The drain then reports both VMs as moved, with no restart and no long pause. That breaks a promise (api.proto:
"The VMs that it has moved in a long pause, and by a restart"). With --control the first host stays in the drain."""

import sys

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site

STIFF = (*SMALL, "--devices", 1, "--stop", "800ms")


def main():
    with Site("--hosts", 3) as c:
        c.run("vm", "create", "web", "--on", "host-0", *STIFF, "--when-stuck", "restart")
        c.run("vm", "create", "db", "--on", "host-0", *STIFF, "--when-stuck", "pause", "--longest-pause", "5s")
        c.run("vm", "create", "late", "--on", "host-1", *SMALL, "--notice", "1h")
        name = c.json("drain", "host-0", "host-1", "--no-wait")["name"]
        counts = lambda: [
            c.json("drain", "show", name).get(k) for k in ("vms_moved", "vms_restarted", "vms_paused_long")
        ]
        assert wait(lambda: counts() == [2, 1, 1], 40), counts()
        if "--control" not in sys.argv:
            c.run("host", "undrain", "host-0")
        c.run("vm", "set", "late", "--clear", "notice")
        assert wait(lambda: c.json("drain", "show", name)["state"] == "FINISHED", 30)
        c.say("drain", "show", name)
        c.say("migration", "list")
        print("moved, restarted, paused for long:", counts())
        return counts() != [3, 1, 1]


finish(main)
