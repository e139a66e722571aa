"""A guest's writes need its storage, and nothing else."""

import itertools
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from support.cluster import SMALL, eventually
from support.store import lose_store

HOSTS = ("host-0", "host-1", "host-2")
SLOTS = 16


def keep_writing(cluster, host, vm, confirmed, stop):
    """Each value goes to a slot in turn. It ends at the first write that is not confirmed."""
    for value in itertools.count(1):
        if stop.is_set() or cluster.ask_guest(host, vm, f"write {value % SLOTS} {value}") != "ok":
            return
        confirmed[vm] = value


def test_guests_confirm_writes_with_no_controller_store_or_agent_and_lose_none_across_a_restore(cluster, tmp_path):
    places = {"dies": "host-0", "lives": "host-1"}
    for vm, host in places.items():
        cluster.run("vm", "create", vm, "--on", host, *SMALL)
        cluster.read(vm, 0)
    cluster.run("cluster", "backup", tmp_path / "backup")
    confirmed, stop = dict.fromkeys(places, 0), threading.Event()

    def await_more_writes():
        before = dict(confirmed)
        eventually(lambda: all(confirmed[vm] > before[vm] + SLOTS for vm in places), "the guests to confirm writes")

    with ThreadPoolExecutor() as pool:
        writers = {vm: pool.submit(keep_writing, cluster, host, vm, confirmed, stop) for vm, host in places.items()}
        try:
            await_more_writes()
            for name in ("controller-0", "store-0"):
                cluster.crash(name)
            cluster.kill("host-0")
            await_more_writes()

            cluster.crash("host-0")
            lose_store(cluster)
            cluster.run("cluster", "restore", tmp_path / "backup", "--timeout", "2m")
            cluster.start_only("controller-0", "host-0")
            cluster.await_state("vm", "dies", "MISSING")
            eventually(lambda: cluster.run("vm", "recover", "dies", status=None).returncode == 0, "the recovery")
            cluster.await_state("vm", "lives", "RUNNING")
            assert not writers["lives"].done()
            cluster.crash("host-1")
        finally:
            stop.set()

    cluster.start_only("host-1")
    for vm, last in confirmed.items():
        # The write that was under way may have replaced the oldest.
        for value in range(last - SLOTS + 2, last + 1):
            assert cluster.read(vm, value % SLOTS) == value
        assert cluster.read(vm, (last + 1) % SLOTS) in (last + 1 - SLOTS, last + 1)


def test_a_copy_that_outlives_a_false_fence_answers_nobody(cluster):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("vm", "write", "db", 1, 111, "--timeout", "2m")
    cluster.kill("host-0")
    assert cluster.ask_guest("host-0", "db", "write 2 222") == "ok"
    cluster.fence("host-0")

    def ask_successor(request):
        answers = (cluster.ask_guest(host, "db", request) or "" for host in HOSTS[1:])
        return next((each for each in answers if each.startswith("ok")), None)

    assert eventually(lambda: ask_successor("read 2"), "the VM to run elsewhere") == "ok 222"
    assert ask_successor("write 1 333") == "ok"
    assert '"running"' in cluster.ask_guest("host-0", "db", "stat")
    assert [cluster.ask_guest("host-0", "db", each, within_s=1) for each in ("read 1", "write 1 444")] == [None, None]


def test_a_vm_whose_call_to_the_storage_hangs_moves_and_recovers_to_its_arrival(cluster):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("vm", "write", "db", 1, 111, "--timeout", "2m")
    [process] = cluster.vm_processes("host-0")

    def hangs():
        # The VM has no devices, so the rest of its group are the processes that make its calls.
        os.killpg(process, signal.SIGSTOP)
        os.kill(process, signal.SIGCONT)
        return cluster.ask_guest("host-0", "db", "write 1 222", within_s=1) is None

    eventually(hangs, "a write to hang")
    assert cluster.json("migrate", "db", "--to", "host-1")["state"] == "COMPLETED"
    cluster.crash("host-1")
    cluster.start_only("host-1")
    assert cluster.read("db", 1) == 222
