"""A host has two VMs whose weekly windows never coincide, and one is open. The rollout begins it, moves that VM, and waits days for the other.

baton_rollout_standstill_seconds should be "0 while it waits for tenants". It rises, so BatonRolloutStuck fires, and `baton rollout show`,
which the alert says gives the reason, says nothing of a window. With --control neither window is open.
"""

import re
import sys
import time
import urllib.request

from rig.cluster import finish
from support.cluster import SMALL, Cluster


def shows():
    with Cluster("--hosts", "3") as cluster:
        for vm, opens_in in (("a", 86400 if "--control" in sys.argv else -600), ("b", 3 * 86400)):
            opens = time.strftime("%a %H:%M", time.gmtime(time.time() + opens_in))
            cluster.run("vm", "create", vm, "--on", "host-0", *SMALL, "--window", opens, "--window-length", "1h")
        cluster.run("rollout", "start", "r", "host-0")
        time.sleep(12)
        page = urllib.request.urlopen(f"http://{cluster.flag('controller-0', '--metrics')}/metrics").read().decode()
        standstill = float(re.search(r"^baton_rollout_standstill_seconds (.*)", page, re.M)[1])
        shown = cluster.run("rollout", "show", "r").stdout
        print(f"{shown}baton_rollout_standstill_seconds {standstill}")
        return standstill > 0 or "allows no move" not in shown


finish(shows)
