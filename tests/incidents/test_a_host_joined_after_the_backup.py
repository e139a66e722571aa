"""A VM has moved to a host that the old store has never heard of, and that host's agent is the last to attach."""

import re

import pytest
from support.cluster import SMALL, eventually
from support.store import copy_store, latest_restore, logged, position_file, restore, roll_store_back, stop

OLD_HOSTS = ("host-0", "host-1")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--hosts", "2")
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("vm", "write", "db", 1, 111)
    return cluster


def move_db_to_a_new_host_and_stop_its_agent(cluster):
    """Returns the VM's processes."""
    cluster.add_host("host-2")
    cluster.run("migrate", "db", "--to", "host-2")
    cluster.run("vm", "write", "db", 1, 222)
    eventually(lambda: not cluster.vm_processes("host-0"), "the source's copy to end")
    stop(cluster, "host-2")
    return cluster.vm_processes("host-2")


def assert_db_waits_for_its_host(cluster, processes):
    assert cluster.await_state("vm", "db", "MISSING", "RUNNING")["state"] == "MISSING"
    cluster.await_metric("baton_hosts_awaited 0")
    cluster.await_metric("baton_vms_missing 1")
    assert not logged(cluster, "host-0", "recovering")

    cluster.start_only("host-2")
    eventually(lambda: cluster.listing() == {"db": ("RUNNING", "host-2")}, "the record to follow the host")
    cluster.run("vm", "write", "db", 2, 333)
    assert cluster.vm_processes() == processes and cluster.read("db", 1) == 222
    cluster.await_metric("baton_vms_missing 0")


def await_refusal(cluster):
    """Returns the words of the fence that the VM asks for."""

    def advice():
        return re.search(r"`baton (host fence host-2 .*)`", cluster.json("vm", "show", "db").get("waiting_for", ""))

    fence = eventually(advice, "the claim to be refused")[1].split()
    assert not cluster.vm_processes("host-0")
    return fence


def recover_db_from_before_its_move(cluster, backup):
    cluster.run("cluster", "backup", backup)
    move_db_to_a_new_host_and_stop_its_agent(cluster)
    restore(cluster, backup)
    eventually(lambda: cluster.run("vm", "recover", "db", status=None).returncode == 0, "the recovery")
    return await_refusal(cluster)


def test_a_vm_that_was_recovered_by_mistake_waits_and_its_real_copy_can_be_adopted(cluster, tmp_path):
    recover_db_from_before_its_move(cluster, tmp_path / "backup")
    processes = cluster.vm_processes()
    assert "host-2 holds the claim" in cluster.run("vm", "list").stdout
    cluster.start_only("host-2")
    eventually(lambda: cluster.run("vm", "adopt", "db", "--on", "host-2", status=None).returncode == 0, "the adoption")
    eventually(lambda: cluster.listing() == {"db": ("RUNNING", "host-2")}, "the record to follow the host")
    cluster.run("vm", "write", "db", 2, 333)
    assert cluster.vm_processes() == processes and cluster.read("db", 1) == 222


@pytest.mark.parametrize("proof", ["fence", "restart"])
def test_a_vm_recovers_once_the_host_that_only_its_claim_names_is_accounted_for(cluster, tmp_path, proof):
    fence = recover_db_from_before_its_move(cluster, tmp_path / "backup")
    cluster.crash("host-2")
    if proof == "fence":
        cluster.run(*fence)
    else:
        cluster.start_only("host-2")
    eventually(lambda: cluster.listing() == {"db": ("RUNNING", "host-0")}, "the VM to start")
    assert cluster.read("db", 1) == 111


def test_a_restore_does_not_start_the_vm_again_on_its_old_host(cluster, tmp_path):
    cluster.run("cluster", "backup", tmp_path / "backup")
    processes = move_db_to_a_new_host_and_stop_its_agent(cluster)
    restore(cluster, tmp_path / "backup")
    assert_db_waits_for_its_host(cluster, processes)


def test_a_rollback_while_every_program_is_stopped_is_shown_by_the_old_hosts_disks(cluster):
    copy_store(cluster)
    processes = move_db_to_a_new_host_and_stop_its_agent(cluster)
    roll_store_back(cluster, "controller-0", *OLD_HOSTS)
    cluster.start_only("store-0", "controller-0", *OLD_HOSTS)
    # Until a host has attached, the old record says that the VM runs.
    eventually(lambda: latest_restore(cluster) or cluster.vm_processes("host-0"), "the rollback to be noticed")
    assert cluster.vm_processes() == processes
    assert_db_waits_for_its_host(cluster, processes)


def test_two_copies_with_one_epoch_are_both_kept_and_begin_one_generation(cluster):
    """The old hosts' disks go back with the store's, so nothing shows the rollback. The VM runs twice once its
    claim has been forged too, and its journal's mark removed."""
    cluster.run("vm", "create", "other", "--on", "host-1", *SMALL)
    for host in OLD_HOSTS:
        eventually(position_file(cluster, host).exists, f"{host} to keep a position")
    positions = {host: position_file(cluster, host).read_bytes() for host in OLD_HOSTS}
    copy_store(cluster)
    move_db_to_a_new_host_and_stop_its_agent(cluster)
    epoch = cluster.json("vm", "show", "db")["epoch"]
    roll_store_back(cluster, "controller-0", *OLD_HOSTS)
    for host in OLD_HOSTS:
        for copy in position_file(cluster, host).parent.glob(".store-position*"):
            copy.unlink()
        position_file(cluster, host).write_bytes(positions[host])
    cluster.start_only("store-0", "controller-0", *OLD_HOSTS)
    await_refusal(cluster)
    claims = cluster.dir / "storage/vms/db"
    for mark in claims.glob("journal-*"):
        mark.unlink()
    (claims / str(max(int(claim.name) for claim in claims.glob("[0-9]*")) + 1)).write_text('holders { host: "none" }')
    eventually(lambda: cluster.ask_guest("host-0", "db", "write 2 333") == "ok", "the second copy")
    assert cluster.json("vm", "show", "db")["epoch"] == epoch
    processes, run = cluster.vm_processes(), cluster.json("host", "show", "host-1")["run"]

    def one_is_recorded_and_one_listed():
        states = [vm["state"] for vm in cluster.json("vm", "list", "--timeout", "2m") if vm["name"] == "db"]
        return states == ["RUNNING", "UNRECORDED"]

    cluster.start_only("host-2")
    eventually(one_is_recorded_and_one_listed, "both copies to be found")
    generation = latest_restore(cluster)
    for host in ("host-2", "host-0"):  # Each reports its copy again, long after the other.
        before = cluster.json("host", "show", host)["run"]
        stop(cluster, host)
        cluster.start_only(host)
        eventually(lambda: cluster.json("host", "show", host)["run"] != before, "its agent to attach")
        eventually(one_is_recorded_and_one_listed, "both copies to be found again")
    assert cluster.vm_processes() == processes
    cluster.run("migrate", "other", "--to", "host-0")
    assert latest_restore(cluster) == generation and cluster.json("host", "show", "host-1")["run"] == run
