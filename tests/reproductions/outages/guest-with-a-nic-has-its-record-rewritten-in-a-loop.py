"""While a guest with NICs migrates, the controller rewrites its record and its migration's as fast as the store takes them.

Plain use, one release, equal hosts. The voters can then never hear of the newest write, so the attempt may wait before its pause
until its deadline, and fail as "most of the store's voters had yet to hear of the attempt".

The guest has two NICs on two bridges, and moves six times. With --control it has none. --one gives it one.
"""

import sys

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.bridges import ip
from support.real_guests import Guest, own_network


def shows():
    with own_network("br0", "192.0.2.1/24"):
        ip("link add br1 up type bridge")
        with cluster_with_images("--bridge", "br0,br1") as (cluster, _):
            nics = () if CONTROL else ("--nic", "br0") if "--one" in sys.argv else ("--nic", "br0", "--nic", "br1")
            Guest(cluster, "web", *nics)
            revision = lambda: int(cluster.json("vm", "show", "web")["etag"].rpartition("-")[2])
            worst, failed = 0, 0
            for _ in range(6):
                before = revision()
                moved = cluster.json("migrate", "web", "--pause-budget", "5s", "--deadline", "60s", status=None)
                writes = revision() - before
                print(moved["state"], writes, "writes to the store;", moved.get("failure", {}).get("detail", ""))
                worst, failed = max(worst, writes), failed + (moved["state"] != "COMPLETED")
            return failed > 0 or worst > 100


finish(shows)
