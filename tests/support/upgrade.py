"""Starts a cluster with an earlier release's programs, and upgrades it in the order that the changelog gives."""

import contextlib
import signal
from pathlib import Path
from unittest import mock

import support.cluster
from support.cluster import PROGRAMS, eventually
from support.store import edit_command, logged


@contextlib.contextmanager
def command_line_of(released):
    """Within this, `baton` is that release's, and so is each program that `baton up` sets up."""
    with mock.patch.object(support.cluster, "PROGRAMS", released):
        yield


def upgrade(cluster, name, new_flag=(), *, until):
    """`new_flag` is one with its value that the program now needs, and may already have."""

    def new_command(old):
        return [PROGRAMS / Path(old[0]).name, *old[1:], *(new_flag if new_flag and new_flag[0] not in old else ())]

    message = f'"message":"{until}"'
    cluster.kill(name, signal.SIGTERM)
    before = logged(cluster, name, message)
    edit_command(cluster, name, new_command)
    cluster.start_only(name)
    eventually(lambda: logged(cluster, name, message) > before, f"{name} to log {until}")


def upgrade_control_plane(cluster):
    for member in sorted(cluster.dir.glob("store-*")):
        upgrade(cluster, member.name, until="serving")
    for controller in sorted(cluster.dir.glob("controller-*")):
        upgrade(cluster, controller.name, ("--state-dir", controller / "state"), until="serving")
    # 0.1.0 had none.
    if not (storage := cluster.dir / "storage").exists():
        storage.mkdir()
        cluster.run("storage", "create", storage, "--cluster-id", cluster.flag("controller-0", "--cluster-id"))


def upgrade_host(cluster, host):
    """It must have VMs, whose processes must run on."""
    processes = cluster.vm_processes(host)
    upgrade(cluster, host, ("--storage-dir", cluster.dir / "storage"), until="attached")
    assert processes and cluster.vm_processes(host) == processes
