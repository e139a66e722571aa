"""The guests' storage is lost, and is replaced by an empty folder with `baton storage create`. The agents are not restarted, since
the manual says that they go on by themselves.

A host numbers its next claim from what it remembers, and so leaves a gap, while the others begin again at 1. Migrations complete until
the numbers reach that stray claim, which is then the newest. The handover under way stays in doubt for good, with the VM paused and every
host up. The VM should go on working, whether or not it may move. With --control the agents are restarted.
"""

import contextlib
import io
import shutil
import sys

from rig.cluster import finish
from rig.powered_site import within
from support.cluster import SMALL, Cluster, baton

CONTROL = "--control" in sys.argv


def shows():
    with contextlib.redirect_stdout(io.StringIO()), Cluster("--hosts", "3") as cluster:

        def move(to):
            cluster.run(
                "migrate",
                "db",
                "--to",
                f"host-{to}",
                "--no-wait",
                "--pause-budget",
                "3s",
                "--deadline",
                "15s",
                status=None,
            )
            return (
                within(25, lambda: not cluster.json("vm", "show", "db")["migration"])
                and cluster.host_of("db") == f"host-{to}"
            )

        cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
        cluster.run("vm", "write", "db", 1, 111)
        assert all(move(to) for to in (1, 0, 1, 0))
        storage = cluster.dir / "storage"
        shutil.rmtree(storage)
        storage.mkdir()
        baton("storage", "create", storage, "--cluster-id", cluster.flag("controller-0", "--cluster-id"))
        if CONTROL:
            for host in range(3):
                cluster.restart(f"host-{host}")
        moves = 0
        while moves < 8 and move((moves + 1) % 3):
            moves += 1
        written = cluster.run("vm", "write", "db", 2, 222, "--timeout", "20s", status=None)
        print(
            f"After {moves} moves:",
            written.stdout,
            written.stderr,
            cluster.run("vm", "list").stdout,
            sep="\n",
            file=sys.stderr,
        )
        return written.returncode != 0


finish(shows)
