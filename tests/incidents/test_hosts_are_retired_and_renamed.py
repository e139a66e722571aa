"""A host's name goes out of use. Nothing waits for it, and nobody takes that for a rollback of the store."""

import pytest
from support.certificates import issue
from support.cluster import PATIENCE_S, SMALL, eventually
from support.store import latest_restore, restore, stop


def hosts(cluster):
    return {host["spec"]["name"]: host for host in cluster.json("host", "list")}


def start_host_2_as(cluster, name):
    cluster.set_flag("host-2", "--name", name)
    cluster.set_flag("host-2", "--certs", str(issue(cluster.dir / "certs", "host", name)))
    cluster.start_only("host-2")


@pytest.mark.parametrize("retirement", ["fence", "remove"])
def test_a_restore_does_not_wait_for_a_host_that_was_retired_before_the_backup(cluster, tmp_path, retirement):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.crash("host-2")
    cluster.await_state("host", "host-2", "UNREACHABLE")
    cluster.fence("host-2") if retirement == "fence" else cluster.run("host", "remove", "host-2")
    cluster.run("cluster", "backup", tmp_path / "backup")
    restore(cluster, tmp_path / "backup")

    cluster.await_state("host", "host-1", "UP")
    cluster.run("vm", "create", "new", "--on", "host-1", *SMALL, "--timeout", "2m")
    for vm in ("db", "new"):
        cluster.run("vm", "write", vm, 1, 111, "--timeout", "2m")
    cluster.await_metric("baton_hosts_awaited 0")


def test_only_an_empty_host_that_is_down_is_removed_and_it_may_join_again(cluster):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    processes = cluster.vm_processes()
    assert "is up" in cluster.run("host", "remove", "host-1", status=4).stderr
    stop(cluster, "host-0", "host-1")
    for host in ("host-0", "host-1"):
        cluster.await_state("host", host, "UNREACHABLE")
    assert "not empty" in cluster.run("host", "remove", "host-0", status=4).stderr
    assert "is a voter" in cluster.run("host", "remove", "host-1", status=4).stderr

    cluster.start_only("host-0")
    cluster.await_state("host", "host-0", "UP")
    cluster.run("host", "remove", "host-1")
    assert list(hosts(cluster)) == ["host-0", "host-2"]
    stop(cluster, "host-0")
    cluster.await_metric('baton_hosts{state="unreachable"} 1')

    cluster.run("up")
    assert cluster.vm_processes() == processes
    cluster.run("migrate", "db", "--to", "host-1")


def test_renaming_a_host_that_has_a_vm_disturbs_no_other_host(cluster):
    cluster.run("vm", "create", "web", "--on", "host-2", *SMALL)
    cluster.run("vm", "write", "web", 1, 111)
    cluster.start_slow_migration("db")
    processes = cluster.vm_processes()
    first_runs = {name: hosts(cluster)[name]["run"] for name in ("host-0", "host-1")}
    stop(cluster, "host-2")
    start_host_2_as(cluster, "renamed")
    eventually(lambda: cluster.listing()["web"][1] == "renamed", "the VM to be listed under the new name")
    first_runs["renamed"] = hosts(cluster)["renamed"]["run"]
    assert latest_restore(cluster) == 0

    # As the runbook says.
    cluster.await_state("host", "host-2", "UNREACHABLE")
    cluster.run("vm", "adopt", "web", "--on", "renamed")
    # The run directory still has the old name.
    assert cluster.ask_guest("host-2", "web", "write 2 222", PATIENCE_S) == "ok"
    cluster.run("host", "remove", "host-2")

    runs = {name: host["run"] for name, host in hosts(cluster).items()}
    assert runs == first_runs
    migration = cluster.json("migration", "show", "db")
    assert (migration["state"], migration["attempts"]) == ("RUNNING", 1)
    assert cluster.vm_processes() == processes
    cluster.run("migrate", "web", "--to", "host-0")
    assert cluster.read("web", 1) == 111


@pytest.mark.parametrize("last_name, vm_dies", [("renamed", False), ("renamed", True), ("host-2", False)])
def test_a_mistyped_name_keeps_no_copy_once_it_is_corrected(start_cluster, last_name, vm_dies):
    def listed_on(host):
        return cluster.json("vm", "list", "--state", "unrecorded", "--host", host)

    cluster = start_cluster("--hosts", "5")
    cluster.run("vm", "create", "web", "--on", "host-2", *SMALL)
    cluster.run("vm", "write", "web", 1, 111)
    stop(cluster, "host-2")
    start_host_2_as(cluster, "remaned")
    eventually(lambda: listed_on("remaned"), "the VM to be listed under the mistyped name")
    cluster.crash("host-2") if vm_dies else stop(cluster, "host-2")
    cluster.await_state("host", "remaned", "UNREACHABLE")
    assert "not empty" in cluster.run("host", "remove", "remaned", status=4).stderr

    start_host_2_as(cluster, last_name)
    eventually(lambda: not listed_on("remaned"), "the mistyped name to lose its copy")
    cluster.run("host", "remove", "remaned")
    if vm_dies:
        cluster.run("vm", "recover", "web")
    elif last_name == "renamed":
        cluster.run("vm", "adopt", "web", "--on", last_name)
    assert cluster.await_state("vm", "web", "RUNNING")["host"] == last_name
    cluster.run("migrate", "web", "--to", "host-0")
    assert cluster.read("web", 1) == 111
