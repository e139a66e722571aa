"""A store that goes back in time, with or without Baton's knowledge, runs no VM twice and ends none."""

import shutil
import signal

import pytest

from support.cluster import SMALL, Cluster, eventually

HOSTS = ("host-0", "host-1", "host-2")


def copy_store(cluster):
    cluster.kill("store-0", signal.SIGTERM)
    shutil.copytree(cluster.dir / "store-0/data", cluster.dir / "store-0/copy")
    cluster.run("up")


def roll_store_back(cluster, *also_stopped):
    for name in ("store-0", *also_stopped):
        cluster.kill(name, signal.SIGTERM)
    shutil.rmtree(cluster.dir / "store-0/data")
    shutil.copytree(cluster.dir / "store-0/copy", cluster.dir / "store-0/data")


def listing(cluster):
    return {vm["name"]: (vm["state"], vm["host"]) for vm in cluster.json("vm", "list", "--timeout", "2m")}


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
            eventually(lambda: listing(cluster) == expected, "the records to follow the hosts", 60)
        assert cluster.vm_processes() == processes
        assert "recovering" not in (cluster.dir / "host-0/log").read_text()

        # The journal has caught up, so a write from after the copy survives a crash.
        cluster.run("vm", "write", "db", 2, 333)
        cluster.crash("host-1")
        cluster.run("up")
        assert cluster.run("vm", "read", "db", 1, "--timeout", "2m").stdout == "222\n"
        cluster.run("migrate", "db", "--to", "host-0")


def test_a_host_that_is_away_holds_back_only_the_vms_that_it_could_have():
    with Cluster() as cluster:
        for vm in ("stayed", "moved"):
            cluster.run("vm", "create", vm, "--on", "host-0", *SMALL)
        copy_store(cluster)
        cluster.run("migrate", "moved", "--to", "host-1")
        eventually(lambda: len(cluster.vm_processes("host-0")) == 1, "the source's copy to end")
        processes = cluster.vm_processes()

        with cluster.paused("host-1"):
            # No agent that can be reached remembers anything, so nothing shows that the store is old.
            roll_store_back(cluster, "controller-0", "host-0", "host-2")
            with cluster.background("up"):
                eventually(lambda: listing(cluster)["moved"] == ("UNKNOWN", "host-0"), "the VM to be held back", 60)
                assert "host-1" in cluster.json("vm", "show", "moved")["waiting_for"]
                cluster.run("vm", "write", "stayed", 1, 111)
                assert cluster.vm_processes() == processes
        eventually(lambda: listing(cluster)["moved"] == ("RUNNING", "host-1"), "the record to follow the host")
        assert cluster.vm_processes() == processes


def test_a_backup_is_refused_if_it_is_damaged_or_would_replace_records(cluster, tmp_path):
    cluster.run("vm", "create", "db", *SMALL)
    backup = tmp_path / "backup"
    assert cluster.json("cluster", "backup", backup)["vms"] == 1
    assert "exists" in cluster.run("cluster", "backup", backup, status=4).stderr
    assert "may be newer" in cluster.run("cluster", "restore", backup, status=4).stderr
    backup.write_bytes(backup.read_bytes().replace(b"host-0", b"host-9"))
    assert "damaged" in cluster.run("cluster", "restore", backup, status=2).stderr
    assert listing(cluster)["db"][0] == "RUNNING"
