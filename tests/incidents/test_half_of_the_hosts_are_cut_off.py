"""The hosts that are left need no word from the others, whichever of them are the store's voters."""

import contextlib
import itertools

import pytest
from support.cluster import SMALL, eventually
from support.store import restore

HOSTS = [f"host-{number}" for number in range(4)]


@pytest.mark.parametrize("first, second", itertools.combinations(HOSTS, 2))
def test_the_other_half_creates_moves_and_restarts_vms(start_cluster, first, second):
    cluster = start_cluster("--hosts", len(HOSTS))
    lost, silent = (host for host in HOSTS if host not in (first, second))
    for vm, host in (("db", first), ("stranded", lost)):
        cluster.run("vm", "create", vm, "--on", host, *SMALL)
        cluster.run("vm", "write", vm, 1, 111, "--timeout", "2m")
    with contextlib.ExitStack() as cut:
        for host in (lost, silent):
            cut.enter_context(cluster.paused(host))
        for host in (lost, silent):
            cluster.await_state("host", host, "UNREACHABLE")

        cluster.run("vm", "create", "new", "--on", first, *SMALL)
        assert cluster.json("migrate", "db", "--to", second)["state"] == "COMPLETED"
        cluster.crash(second)
        cluster.start_only(second)
        cluster.crash(lost)
        cluster.fence(lost)
        assert [cluster.read(vm, 1) for vm in ("new", "db", "stranded")] == [0, 111, 111]


def test_after_a_restore_a_host_that_is_away_holds_up_only_the_vm_that_it_runs(cluster, tmp_path):
    for vm in ("died", "moved"):
        cluster.run("vm", "create", vm, "--on", "host-0", *SMALL)
    cluster.run("vm", "create", "adopted", "--on", "host-1", *SMALL)
    cluster.run("cluster", "backup", tmp_path / "backup")
    cluster.run("migrate", "moved", "--to", "host-2")
    for vm in ("died", "moved", "adopted"):
        cluster.run("vm", "write", vm, 1, 222, "--timeout", "2m")
    cluster.kill("host-2")
    cluster.crash("host-0")
    restore(cluster, tmp_path / "backup")
    cluster.start_only("host-0")

    eventually(lambda: cluster.run("vm", "recover", "died", "moved", status=None).returncode == 0, "the recovery")
    assert cluster.read("died", 1) == 222
    cluster.await_state("vm", "adopted", "RUNNING")
    cluster.crash("host-1")
    cluster.fence("host-1")
    assert cluster.read("adopted", 1) == 222
    eventually(lambda: "host-2 holds the claim" in cluster.json("vm", "show", "moved")["waiting_for"], "the refusal")
    assert [cluster.ask_guest(host, "moved", "read 1") for host in ("host-0", "host-2")] == [None, "ok 222"]
