"""A store that goes back in time, with or without Baton's knowledge, runs no VM twice and ends none."""

import os
import signal

import pytest

from support.api import Api
from support.cluster import SMALL, Cluster, eventually
from support.machines import describe_machine, move_to_machine
from support.store import copy_store, restore, roll_store_back, stop

HOSTS = ("host-0", "host-1", "host-2")


def await_unrecorded(cluster):
    eventually(lambda: cluster.json("vm", "list", "--state", "unrecorded", "--timeout", "2m"), "an unrecorded VM")


@pytest.mark.parametrize("restarted", [(), ("controller-0",), ("controller-0", *HOSTS)], ids=len)
def test_a_vm_that_moved_after_the_copy_was_made_runs_only_where_it_moved_to(restarted):
    with Cluster() as cluster:
        cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
        cluster.run("vm", "write", "db", 1, 111)
        copy_store(cluster)
        cluster.run("migrate", "db", "--to", "host-1")
        cluster.run("vm", "write", "db", 1, 222)
        cluster.run("vm", "create", "newer", "--on", "host-2", *SMALL)
        eventually(lambda: not cluster.vm_processes("host-0"), "the source's copy to end")
        processes = cluster.vm_processes()

        roll_store_back(cluster, *restarted)
        with cluster.background("up"):
            expected = {"db": ("RUNNING", "host-1"), "newer": ("UNRECORDED", "host-2")}
            eventually(lambda: cluster.listing() == expected, "the records to follow the hosts", 60)
        assert cluster.vm_processes() == processes
        assert "recovering" not in (cluster.dir / "host-0/log").read_text()

        # The journal has caught up, so a write from after the copy survives a crash.
        cluster.run("vm", "write", "db", 2, 333)
        cluster.crash("host-1")
        cluster.run("up")
        assert cluster.run("vm", "read", "db", 1, "--timeout", "2m").stdout == "222\n"
        cluster.run("migrate", "db", "--to", "host-0")


def test_an_idle_vm_begins_a_new_journal_after_a_rollback_that_nothing_else_shows(cluster):
    # A checkpoint is an input too, so the VM would not be idle.
    cluster.restart("host-0", "--checkpoint-rate", "0")
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("vm", "write", "db", 1, 111)
    copy_store(cluster)
    cluster.run("vm", "write", "db", 1, 222)
    roll_store_back(cluster, "controller-0", *HOSTS)
    with cluster.background("up"):
        eventually(lambda: cluster.listing()["db"][0] == "RUNNING", "the VM to be adopted")

    def journal():
        backup = cluster.dir / "backup"
        backup.unlink(missing_ok=True)
        cluster.run("cluster", "backup", backup)
        return backup.read_bytes()

    # Each write is one input, and an entry's key ends with the numbers of its journal and of its last input.
    eventually(lambda: f"journal/db/1/{2:020}".encode() in journal(), "the new journal to be whole", 60)
    assert f"journal/db/0/{1:020}".encode() in journal()
    cluster.crash("host-0")
    cluster.run("up")
    assert cluster.run("vm", "read", "db", 1, "--timeout", "2m").stdout == "222\n"


def test_a_host_that_is_away_holds_back_only_the_vms_that_it_could_have():
    with Cluster() as cluster:
        for vm in ("stayed", "moved"):
            cluster.run("vm", "create", vm, "--on", "host-0", *SMALL)
        copy_store(cluster)
        cluster.run("migrate", "moved", "--to", "host-1")
        eventually(lambda: len(cluster.vm_processes("host-0")) == 1, "the source's copy to end")
        processes = cluster.vm_processes()

        with cluster.paused("host-1"):
            roll_store_back(cluster, "controller-0", "host-0", "host-2")
            with cluster.background("up"):
                eventually(lambda: cluster.listing()["moved"] == ("MISSING", "host-0"), "the VM to be held back", 60)
                assert "may run on one that is away" in cluster.json("vm", "show", "moved")["waiting_for"]
                cluster.await_metric("baton_hosts_awaited 0")
                cluster.run("vm", "write", "stayed", 1, 111)
                assert cluster.vm_processes() == processes
        eventually(lambda: cluster.listing()["moved"] == ("RUNNING", "host-1"), "the record to follow the host")
        assert cluster.vm_processes() == processes


def test_a_backup_is_refused_if_it_is_damaged_or_would_replace_records(cluster, tmp_path):
    cluster.run("vm", "create", "db", *SMALL)
    backup = tmp_path / "backup"
    assert cluster.json("cluster", "backup", backup)["vms"] == 1
    assert "exists" in cluster.run("cluster", "backup", backup, status=4).stderr
    assert "may be newer" in cluster.run("cluster", "restore", backup, status=4).stderr
    backup.write_bytes(backup.read_bytes().replace(b"host-0", b"host-9"))
    assert "damaged" in cluster.run("cluster", "restore", backup, status=2).stderr
    assert cluster.listing()["db"][0] == "RUNNING"


def test_fencing_a_replaced_machine_again_does_not_restart_the_vms_of_its_replacement(cluster, tmp_path):
    root = move_to_machine(cluster, boot="1", uuid="a")
    cluster.run("vm", "create", "db", "--on", "host-1", *SMALL)
    cluster.run("cluster", "backup", tmp_path / "backup")
    cluster.crash("host-0")
    cluster.fence("host-0")
    describe_machine(root, boot="2", uuid="b")
    cluster.run("up")
    cluster.run("migrate", "db", "--to", "host-0")
    cluster.run("vm", "write", "db", 1, 222)
    processes = cluster.vm_processes("host-0")

    restore(cluster, tmp_path / "backup")
    eventually(lambda: cluster.json("host", "show", "host-0", "--timeout", "2m").get("refused_agent"), "the refusal")
    cluster.fence("host-0")
    eventually(lambda: cluster.json("vm", "show", "db")["state"] == "RUNNING", "the record to be corrected")
    assert cluster.vm_processes() == processes
    assert cluster.run("vm", "read", "db", 1).stdout == "222\n"


def test_a_vm_can_replace_the_record_of_an_earlier_one_of_its_name_on_its_host(cluster, tmp_path):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("cluster", "backup", tmp_path / "backup")
    cluster.run("vm", "delete", "db")
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("vm", "write", "db", 1, 222)
    processes = cluster.vm_processes()

    restore(cluster, tmp_path / "backup")
    await_unrecorded(cluster)
    cluster.run("vm", "delete", "db")
    cluster.run("vm", "adopt", "db", "--on", "host-0")
    cluster.run("vm", "write", "db", 2, 333, "--timeout", "2m")
    assert cluster.vm_processes() == processes
    cluster.crash("host-0")
    cluster.run("up")
    assert cluster.run("vm", "read", "db", 1, "--timeout", "2m").stdout == "222\n"


def test_a_wrong_fence_does_not_end_a_vm_that_no_other_host_would_start(cluster, tmp_path):
    cluster.run("cluster", "backup", tmp_path / "backup")
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    processes = cluster.vm_processes()
    restore(cluster, tmp_path / "backup")
    await_unrecorded(cluster)

    with cluster.paused("host-0"):
        cluster.fence("host-0")
    eventually(lambda: cluster.program("host-0")["pid"] not in cluster.processes(), "the agent to exit")
    cluster.run("up")
    await_unrecorded(cluster)
    assert cluster.vm_processes() == processes


def test_a_stopped_process_holds_back_only_the_vm_of_its_name(cluster):
    for vm in ("moved", "dead"):
        cluster.run("vm", "create", vm, "--on", "host-0", *SMALL)
    copy_store(cluster)
    cluster.run("migrate", "moved", "--to", "host-1")
    cluster.run("vm", "write", "moved", 1, 222)
    [stopped] = cluster.vm_processes("host-1")

    cluster.crash("host-0")
    roll_store_back(cluster, "controller-0", "host-1", "host-2")
    os.kill(stopped, signal.SIGSTOP)
    cluster.start_only("store-0", "controller-0", *HOSTS)
    cluster.await_state("vm", "dead", "MISSING")
    eventually(lambda: "process on host host-1" in cluster.json("vm", "show", "moved")["waiting_for"], "its report")
    assert "host-1" in cluster.run("vm", "recover", "moved", status=4).stderr
    cluster.await_state("vm", "moved", "MISSING")
    assert "recovered 1 of 2" in cluster.run("vm", "recover", "--all", status=1).stderr
    cluster.await_state("vm", "dead", "RUNNING")
    processes = cluster.vm_processes()
    assert len(processes) == 2

    os.kill(stopped, signal.SIGCONT)
    eventually(lambda: cluster.listing()["moved"] == ("RUNNING", "host-1"), "the record to follow the host")
    assert cluster.vm_processes() == processes
    assert cluster.run("vm", "read", "moved", 1).stdout == "222\n"


def test_recovering_all_starts_every_missing_vm_and_no_other(cluster, tmp_path):
    """There are more of them than one call takes."""
    cluster.run("vm", "create", "dead", "--count", 26, "--on", "host-0", *SMALL)
    cluster.run("vm", "write", "dead-25", 1, 111)
    for vm, host in (("alive", "host-1"), ("away", "host-2")):
        cluster.run("vm", "create", vm, "--on", host, *SMALL)
    cluster.run("cluster", "backup", tmp_path / "backup")
    cluster.crash("host-0")
    stop(cluster, "host-2")
    survivors = cluster.vm_processes()
    restore(cluster, tmp_path / "backup")
    cluster.await_state("vm", "away", "UNKNOWN")
    cluster.start_only("host-0")
    for metric in ("baton_vms_missing 26", "baton_vms_not_found 27", "baton_hosts_awaited 0"):
        cluster.await_metric(metric)

    assert Api(cluster).refusal("RecoverVms", names=["dead-0", "away"])[0] == "FAILED_PRECONDITION"
    assert "away may be running" in cluster.run("vm", "recover", "away", status=4).stderr
    assert "they run: host-2." in cluster.run("vm", "recover", "dead-0", "--timeout", "2m", status=4).stderr
    assert cluster.listing()["dead-0"][0] == "MISSING" and cluster.vm_processes() == survivors

    # Its host reports, but the VM is still not found.
    [away] = cluster.vm_processes("host-2")
    os.kill(away, signal.SIGSTOP)
    cluster.start_only("host-2")
    cluster.await_state("host", "host-2", "UP")
    assert len(cluster.json("vm", "recover", "--all")) == 26
    eventually(lambda: len(cluster.json("vm", "list", "--state", "running")) == 27, "them to run")
    assert cluster.read("dead-25", 1) == 111
    assert cluster.vm_processes() - cluster.vm_processes("host-0") == survivors
    cluster.await_metric("baton_vms_not_found 1")
    assert cluster.json("vm", "recover", "--all") == []


def test_recovering_all_can_be_repeated_with_its_key_after_a_partial_success(cluster, tmp_path):
    cluster.run("vm", "create", "dead", "--count", 3, "--on", "host-0", *SMALL)
    cluster.run("cluster", "backup", tmp_path / "backup")
    cluster.crash("host-0")
    restore(cluster, tmp_path / "backup")
    cluster.start_only("host-0")
    cluster.await_metric("baton_vms_missing 3")
    eventually(lambda: cluster.run("vm", "recover", "dead-0", status=None).returncode == 0, "every host to report")

    # As if a first run of the command had got only this far.
    cluster.run("vm", "recover", "dead-1", "--idempotency-key", "all")
    assert [vm["name"] for vm in cluster.json("vm", "recover", "--all", "--idempotency-key", "all")] == ["dead-2"]
