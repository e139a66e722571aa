"""A host whose storage is a second folder, made with `baton storage create` and the same cluster id, is accepted.

That is how an operator would spread a large fleet over two file servers. A VM moves onto that host, and from then on
has two histories of claims, which exclude nothing of each other. Its move back leaves it paused and `in_doubt`, and
the advice is to fence a host that is well. With --control every host has the one folder.
"""

import sys
import time

from rig.cluster import finish
from support.cluster import SMALL, Cluster, baton


def main():
    with Cluster("--hosts", "3") as cluster:
        if "--control" not in sys.argv:
            second = cluster.dir / "second-storage"
            second.mkdir()
            cluster_id = (cluster.dir / "storage/cluster-id").read_text().strip()
            if baton("storage", "create", second, "--cluster-id", cluster_id, status=None).returncode != 0:
                return 0
            cluster.set_flag("host-2", "--storage-dir", str(second))
            cluster.restart("host-2")
        cluster.run("vm", "create", "a", "--on", "host-0", *SMALL)
        cluster.await_state("vm", "a", "RUNNING")
        for host in ("host-2", "host-1"):
            cluster.run("migrate", "a", "--to", host, "--deadline", "10s", "--timeout", "25s", status=None)
            time.sleep(2)
        state = cluster.json("vm", "show", "a")["state"]
        written = cluster.run("vm", "write", "a", "1", "7", "--timeout", "5s", status=None).returncode == 0
        print(f"the VM is {state}, and a write was {'' if written else 'not '}confirmed", file=sys.stderr)
        return 0 if written else 1


finish(main)
