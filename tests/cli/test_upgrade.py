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
from support.store import restore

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


def keep_writing(cluster, vm, stop, counts):
    """Each write goes to a slot in turn, and one that got no answer is repeated. Returns what the slots must hold."""
    confirmed = {}
    for value in itertools.count(1):
        slot = value % 16

        def answer(request):
            answers = (cluster.ask_guest(host, vm, request) or "" for host in HOSTS)
            return next((each for each in answers if each.startswith("ok")), None)

        assert eventually(lambda: answer(f"read {slot}"), f"{vm} to answer") == f"ok {confirmed.get(slot, 0)}"
        eventually(lambda: answer(f"write {slot} {value}"), f"{vm} to confirm a write")
        confirmed[slot] = counts[vm] = value
        if stop.wait(0.02):
            return confirmed


def upgrade_control_plane(cluster, monkeypatch, members, controllers):
    for member in range(members):
        upgrade(cluster, f"store-{member}", until="serving")
    for name in (f"controller-{number}" for number in range(controllers)):
        upgrade(cluster, name, "--state-dir", cluster.dir / name / "state", until="serving")
    monkeypatch.undo()
    (cluster.dir / "storage").mkdir()
    cluster.run(
        "storage", "create", cluster.dir / "storage", "--cluster-id", cluster.flag("controller-0", "--cluster-id")
    )


def test_guests_confirm_writes_at_every_step_and_none_restarts_unasked_or_loses_one(monkeypatch):
    monkeypatch.setattr(support.cluster, "PROGRAMS", Path(RELEASED))
    stop, counts = threading.Event(), dict.fromkeys(VMS, 0)
    with Cluster("--store-members", 3, "--controller-count", 2) as cluster, ThreadPoolExecutor() as pool:
        for vm, host in zip(VMS, HOSTS):
            cluster.run("vm", "create", vm, "--on", host, *BUSY)
        writers = {vm: pool.submit(keep_writing, cluster, vm, stop, counts) for vm in VMS}
        epochs = {vm: int(cluster.json("vm", "show", vm)["epoch"]) for vm in VMS}
        storage = cluster.dir / "storage"

        def await_more_writes():
            before = dict(counts)
            eventually(lambda: all(counts[vm] > before[vm] + 1 for vm in VMS), "every guest to confirm a write")

        def upgrade_host(host):
            processes = cluster.vm_processes(host)
            upgrade(cluster, host, "--storage-dir", storage, until="attached")
            assert processes and cluster.vm_processes(host) == processes
            await_more_writes()

        def move(vm, to):
            cluster.run("migrate", vm, "--to", to, "--pause-budget", "5s")
            epochs[vm] += 1
            await_more_writes()

        try:
            upgrade_control_plane(cluster, monkeypatch, members=3, controllers=2)
            await_more_writes()

            upgrade_host("host-0")
            # To an old agent, between two, and from one.
            for to in ("host-1", "host-2", "host-0"):
                move("db-0", to)
            # Its journal is on the storage now. It goes back into the store, and an old agent restarts it from there.
            move("db-0", "host-1")
            os.kill(int((cluster.dir / "host-1/run/db-0/lock").read_text()), signal.SIGKILL)
            epochs["db-0"] += 1
            await_more_writes()
            upgrade_host("host-1")
            os.kill(int((cluster.dir / "host-1/run/db-0/lock").read_text()), signal.SIGKILL)
            epochs["db-0"] += 1
            await_more_writes()
            move("db-0", "host-0")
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


def test_a_vm_that_dies_before_it_has_moved_keeps_its_journal_and_the_one_that_was_set_aside(monkeypatch, tmp_path):
    monkeypatch.setattr(support.cluster, "PROGRAMS", Path(RELEASED))
    with Cluster("--hosts", 1) as cluster:
        cluster.run("vm", "create", "db", *SMALL)
        cluster.run("vm", "write", "db", 1, 111)
        cluster.run("cluster", "backup", tmp_path / "backup")
        cluster.run("vm", "write", "db", 1, 222)
        restore(cluster, tmp_path / "backup")
        assert cluster.await_state("vm", "db", "RUNNING")["earlier_journals"] == 1

        upgrade_control_plane(cluster, monkeypatch, members=1, controllers=1)
        upgrade(cluster, "host-0", "--storage-dir", cluster.dir / "storage", until="attached")
        cluster.crash("host-0")
        cluster.start_only("host-0")
        assert cluster.read("db", 1) == 222
        cluster.run("vm", "write", "db", 1, 333)
        for value in (111, 333):
            etag = cluster.await_state("vm", "db", "RUNNING")["etag"]
            cluster.run("vm", "recover", "db", "--earlier-journal", "--etag", etag)
            eventually(lambda: cluster.ask_guest("host-0", "db", "read 1") == f"ok {value}", f"the journal of {value}")
