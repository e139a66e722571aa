"""A running cluster of the last release, upgraded as the changelog says while its guests write."""

import itertools
import json
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import support.cluster
from support.cluster import PROGRAMS, SMALL, Cluster, eventually

RELEASED = os.environ.get("BATON_RELEASED_BIN")
HOSTS = ("host-0", "host-1", "host-2")
VMS = ("db-0", "db-1", "db-2")
BUSY = (*SMALL, "--dirty", "1MiB/s", "--devices", 2, "--load", "5ms", "--regrow", "64KiB", "--regrow-times", 1)

pytestmark = pytest.mark.skipif(not RELEASED, reason="BATON_RELEASED_BIN must name the last release's programs")


def upgrade(cluster, name, *new_flags, until):
    log = cluster.dir / name / "log"
    cluster.kill(name, signal.SIGTERM)
    before = len(log.read_text())
    state = json.loads((cluster.dir / "cluster.json").read_text())
    command = next(each for each in state["programs"] if each["name"] == name)["command"]
    command[:] = [str(PROGRAMS / Path(command[0]).name), *command[1:], *map(str, new_flags)]
    (cluster.dir / "cluster.json").write_text(json.dumps(state))
    cluster.start_only(name)
    eventually(lambda: f'"message":"{until}"' in log.read_text()[before:], f"{name} to log {until}")


def keep_writing(cluster, vm, stop):
    """Each write goes to a slot in turn, and one that got no answer is repeated. Returns what the slots must hold."""
    confirmed = {}
    for value in itertools.count(1):
        slot = value % 16

        def answer(request):
            answers = (cluster.ask_guest(host, vm, request) or "" for host in HOSTS)
            return next((each for each in answers if each.startswith("ok")), None)

        assert eventually(lambda: answer(f"read {slot}"), f"{vm} to answer") == f"ok {confirmed.get(slot, 0)}"
        eventually(lambda: answer(f"write {slot} {value}"), f"{vm} to confirm a write")
        confirmed[slot] = value
        if stop.wait(0.02):
            return confirmed


def test_no_vm_restarts_or_loses_a_write(monkeypatch):
    monkeypatch.setattr(support.cluster, "PROGRAMS", Path(RELEASED))
    stop = threading.Event()
    with Cluster("--store-members", 3, "--controller-count", 2) as cluster, ThreadPoolExecutor() as pool:
        for vm, host in zip(VMS, HOSTS):
            cluster.run("vm", "create", vm, "--on", host, *BUSY)
        writers = {vm: pool.submit(keep_writing, cluster, vm, stop) for vm in VMS}
        epochs = {vm: int(cluster.json("vm", "show", vm)["epoch"]) for vm in VMS}
        storage = cluster.dir / "storage"

        def upgrade_host(host):
            processes = cluster.vm_processes(host)
            upgrade(cluster, host, "--storage-dir", storage, until="attached")
            assert processes and cluster.vm_processes(host) == processes

        def move(vm, to):
            cluster.run("migrate", vm, "--to", to, "--pause-budget", "5s")
            epochs[vm] += 1

        try:
            for member in range(3):
                upgrade(cluster, f"store-{member}", until="serving")
            for name in ("controller-0", "controller-1"):
                upgrade(cluster, name, "--state-dir", cluster.dir / name / "state", until="serving")
            monkeypatch.undo()
            storage.mkdir()
            cluster.run("storage", "create", storage, "--cluster-id", cluster.flag("controller-0", "--cluster-id"))

            upgrade_host("host-0")
            # To an old agent, between two, and from one.
            for to in ("host-1", "host-2", "host-0"):
                move("db-0", to)
            upgrade_host("host-1")
            upgrade_host("host-2")
            for vm, to in zip(VMS, HOSTS[1:] + HOSTS[:1]):
                move(vm, to)
        finally:
            stop.set()
        confirmed = {vm: writer.result() for vm, writer in writers.items()}
        # A restart raises a VM's epoch, as a move does.
        assert {vm: int(cluster.json("vm", "show", vm)["epoch"]) for vm in VMS} == epochs

        cluster.crash("host-0")
        cluster.fence("host-0")
        for vm, slots in confirmed.items():
            assert {slot: cluster.read(vm, slot) for slot in slots} == slots
