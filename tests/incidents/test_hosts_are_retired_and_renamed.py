"""A host's name goes out of use. Nothing waits for it, and nobody takes that for a rollback of the store."""

import pytest
from support.certificates import issue
from support.cluster import PATIENCE_S, SMALL, eventually
from support.store import latest_restore, restore, stop


def hosts(cluster):
    return {host["spec"]["name"]: host for host in cluster.json("host", "list")}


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
    for vm, host in (("db", "host-0"), ("new", "host-1")):
        cluster.managed_write(host, vm, 1, 111)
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
    cluster.set_flag("host-2", "--name", "renamed")
    cluster.set_flag("host-2", "--certs", str(issue(cluster.dir / "certs", "host", "renamed")))
    cluster.start_only("host-2")
    eventually(lambda: cluster.listing()["web"][1] == "renamed", "the VM to be listed under the new name")
    first_runs["renamed"] = hosts(cluster)["renamed"]["run"]
    assert latest_restore(cluster) == 0

    # As the runbook says.
    cluster.await_state("host", "host-2", "UNREACHABLE")
    cluster.run("vm", "adopt", "web", "--on", "renamed")
    assert cluster.await_state("vm", "web", "RUNNING")["host"] == "renamed"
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
