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


def install(cluster, name, programs=PROGRAMS):
    """Stops the program if it runs. It will next start from that folder."""
    if cluster.program(name)["pid"] in cluster.processes(name):
        cluster.kill(name, signal.SIGTERM)
    edit_command(cluster, name, lambda old: [programs / Path(old[0]).name, *old[1:]])


def upgrade(cluster, name, programs=PROGRAMS, *, until):
    message = f'"message":"{until}"'
    install(cluster, name, programs)
    before = logged(cluster, name, message)
    cluster.start_only(name)
    eventually(lambda: logged(cluster, name, message) > before, f"{name} to log {until}")


def upgrade_store(cluster, programs=PROGRAMS):
    for member in sorted(cluster.dir.glob("store-*")):
        upgrade(cluster, member.name, programs, until="serving")


def upgrade_control_plane(cluster, programs=PROGRAMS):
    upgrade_store(cluster, programs)
    for controller in sorted(cluster.dir.glob("controller-*")):
        upgrade(cluster, controller.name, programs, until="serving")


def upgrade_host(cluster, host, programs=PROGRAMS):
    """It must have VMs, whose processes must run on."""
    processes = cluster.vm_processes(host)
    upgrade(cluster, host, programs, until="attached")
    assert processes and cluster.vm_processes(host) == processes
