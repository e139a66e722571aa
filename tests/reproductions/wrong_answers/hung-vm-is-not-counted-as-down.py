"""A VM's process hangs. `baton vm list` soon calls it unknown.

It should then be in `vm list --state unknown`, `vm list --down` and the count behind BatonVmsDown. With --control its host's agent is stopped instead.
"""

import os
import signal
import sys
import time

from rig.cluster import finish
from support.cluster import SMALL, Cluster


def shows():
    with Cluster() as cluster:
        cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
        [process] = cluster.vm_processes("host-0")
        cluster.kill("host-0") if "--control" in sys.argv else os.kill(process, signal.SIGSTOP)
        cluster.await_state("vm", "web", "UNKNOWN")
        time.sleep(15)
        counts = [len(cluster.json("vm", "list", *flags)) for flags in (["--state", "unknown"], ["--down"])]
        counts.append(cluster.json("cluster", "show")["vms_down"])
        print(cluster.run("vm", "list").stdout, "--state unknown, --down and cluster show have", counts)
        return counts != [1, 1, 1]


finish(shows)
