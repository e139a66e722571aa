"""A rollout with --max-hosts 2 has done host-0, and waits for the notice of host-1's VM. host-0's agent is down for 30 s.

The worker exits with 1, though the window has room and the rollout only waits for its tenants. When the notice ends, host-1 is emptied
and cordoned, and no worker maintains it. With --control the agent stays up.
"""

import signal
import sys
import time

from rig.cluster import finish, wait
from support.cluster import SMALL, Cluster, eventually


def shows():
    with Cluster("--hosts", "4") as cluster:
        cluster.run("vm", "create", "web", "--on", "host-1", *SMALL, "--notice", "55s")
        with cluster.background(
            "rollout", "start", "r", "host-0", "host-1", "--max-hosts", "2", "--exec", "true"
        ) as worker:
            eventually(lambda: "1 of 2" in cluster.run("rollout", "show", "r", status=None).stdout, "the first host")
            time.sleep(3)
            if "--control" not in sys.argv:
                cluster.kill("host-0", signal.SIGTERM)
            time.sleep(30)
            cluster.run("up")
            eventually(lambda: cluster.host_of("web") != "host-1", "the notice to end")
            wait(lambda: worker.poll() == 0, 10)
            print("The worker's status:", worker.poll(), cluster.run("rollout", "show", "r").stdout, sep="\n")
            return worker.poll() != 0


finish(shows)
