"""A cluster half way through its upgrade from 0.1.0."""

import contextlib
import sys
from pathlib import Path

import support.cluster
from support.cluster import Cluster, baton, eventually
from support.releases import programs_of
from support.store import await_serving, edit_command, stop

CONTROL = "--control" in sys.argv
NEW = support.cluster.PROGRAMS


def upgrade(cluster, program, *flags):
    stop(cluster, program)
    edit_command(cluster, program, lambda words: [NEW / Path(words[0]).name, *words[1:], *flags])
    cluster.start_only(program)


def upgrade_host(cluster, host):
    upgrade(cluster, host, "--storage-dir", cluster.dir / "storage")
    eventually(lambda: "0.2" in cluster.json("host", "show", host)["spec"]["version"], "the new agent", 30)


def upgrade_all_but(cluster, *left):
    support.cluster.PROGRAMS = NEW
    for member in sorted(folder.name for folder in cluster.dir.glob("store-*")):
        upgrade(cluster, member)
        await_serving(cluster, member)
    for program in (*sorted(each.name for each in cluster.dir.glob("controller-*")), "host-0", "host-1"):
        if program not in left:
            upgrade(cluster, program)
    cluster.run("up")


@contextlib.contextmanager
def old_hosts():
    """Three hosts of 0.1.0, under a store and a controller that have been upgraded."""
    support.cluster.PROGRAMS = programs_of("dec5fe2")
    with Cluster("--hosts", "3") as cluster:
        support.cluster.PROGRAMS = NEW
        (cluster.dir / "storage").mkdir()
        baton(
            "storage", "create", cluster.dir / "storage", "--cluster-id", cluster.flag("controller-0", "--cluster-id")
        )
        upgrade(cluster, "store-0")
        await_serving(cluster, "store-0")
        upgrade(cluster, "controller-0", "--state-dir", cluster.dir / "controller-0/state")
        cluster.run("host", "list", "--timeout", "1m")
        yield cluster
