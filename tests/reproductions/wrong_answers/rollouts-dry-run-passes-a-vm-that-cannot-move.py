"""A VM's policy allows a pause of 50 ms, and its device declares 100 ms to stop. A drain's dry run says that it cannot move.

A rollout's dry run "says which hosts could not be emptied today", but looks only at room, and exits with 0. The rollout then blocks.
With --control the VM has no policy.
"""

import sys

from rig.cluster import finish
from support.cluster import SMALL, Cluster, eventually


def shows():
    with Cluster() as cluster:
        policy = [] if "--control" in sys.argv else ["--pause-budget", "50ms"]
        cluster.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--stop", "100ms", *policy)
        rehearsal = cluster.run("rollout", "start", "r", "host-0", "--dry-run", status=None)
        cluster.run("rollout", "start", "r", "host-0")
        [host] = eventually(
            lambda: cluster.json("rollout", "hosts", "r", "--state", "ready,blocked"), "its drain to end"
        )
        print(f"{rehearsal.stdout}It exited with {rehearsal.returncode}. The host is {host['state']}: {host['reason']}")
        return rehearsal.returncode == 0 and host["state"] == "BLOCKED"


finish(shows)
