"""A drain of two hosts, one migration at a time, is under way while a VM's weekly window is open. The other host's VM goes first,
and is still moving when the window closes.

The drain then begins to move the VM outside its window, since it does not look at the window again. It should wait a week.
With --control the window is never open during the drain.
"""

import sys
import time

from rig.cluster import finish
from rig.powered_site import within
from support.cluster import SMALL, Cluster, eventually

CONTROL = "--control" in sys.argv


def shows():
    with Cluster("--hosts", "3") as cluster:
        # It goes first, and stays in precopy until its migration is cancelled.
        cluster.run("vm", "create", "big", "--on", "host-0", *SMALL, "--devices", 1, "--load", "10m", "--priority", 1)
        cluster.run("vm", "create", "web", "--on", "host-1", *SMALL)

        def set_window(closes):
            opens = time.strftime("%a %H:%M", time.gmtime(closes - 3600))
            cluster.run("vm", "set", "web", "--window", opens, "--window-length", "1h")

        def migrations_of(vm):
            return [each for each in cluster.json("migration", "list") if each["vm"] == vm]

        # The window is opened only once the other VM is on its way, so that their order is certain.
        set_window(time.time() - 600)
        cluster.run("drain", "host-0", "host-1", "--parallel", 1, "--deadline", "1h", "--no-wait")
        eventually(lambda: migrations_of("big"), "the first migration")
        closes = (time.time() + 70) // 60 * 60 - (600 if CONTROL else 0)
        set_window(closes)
        assert CONTROL or time.time() < closes - 2
        time.sleep(max(0, closes + 10 - time.time()))
        assert not migrations_of("web")
        print(
            "10 s after the window, web's planned move is",
            cluster.json("vm", "show", "web")["planned_move"],
            file=sys.stderr,
        )
        cluster.run("migration", "cancel", "big")
        moved = within(15, lambda: cluster.host_of("web") != "host-1")
        print(f"{time.time() - closes:.0f} s after the window, web is on", cluster.host_of("web"), file=sys.stderr)
        return moved


finish(shows)
