"""After a power cut the store comes up on an old copy of its disk. A VM has had a write confirmed since that copy."""

import shutil

import pytest
from support.cluster import SMALL, eventually
from support.store import await_position_on_disk, copy_store, disk, latest_restore, roll_store_back, stop


@pytest.fixture
def cluster(start_cluster):
    """It is on the old disk, where the VM waits for an operator."""
    cluster = start_cluster("--hosts", "1")
    cluster.run("vm", "create", "db", *SMALL)
    cluster.run("vm", "write", "db", 1, 111)
    copy_store(cluster)
    cluster.run("vm", "write", "db", 1, 222)
    await_position_on_disk(cluster, "host-0")
    cluster.crash("host-0")
    stop(cluster, "controller-0", "store-0")
    shutil.copytree(disk(cluster, "store-0"), cluster.dir / "store-0/right")
    shutil.rmtree(disk(cluster, "store-0"))
    shutil.copytree(cluster.dir / "store-0/copy", disk(cluster, "store-0"))

    cluster.start_only("store-0", "controller-0", "host-0")
    eventually(lambda: cluster.vm_processes() or cluster.listing()["db"][0] == "MISSING", "the host to attach")
    assert not cluster.vm_processes()
    return cluster


def mount_the_right_disk(cluster):
    on_the_old_disk = latest_restore(cluster)
    roll_store_back(cluster, to="right")
    cluster.start_only("store-0")
    eventually(lambda: latest_restore(cluster) not in (0, on_the_old_disk), "the host to show what it has seen")


def test_the_vm_starts_from_the_right_disk_on_the_operators_word(cluster):
    mount_the_right_disk(cluster)
    cluster.await_state("vm", "db", "MISSING")
    assert not cluster.vm_processes()
    cluster.run("vm", "recover", "db")
    assert cluster.read("db", 1) == 222


def test_a_word_about_the_old_disk_does_not_wait_for_the_right_one(cluster):
    cluster.kill("controller-0")
    with cluster.background("vm", "recover", "db", "--timeout", "10m") as recovery:
        assert recovery.wait(timeout=60) == 5


def test_no_write_is_lost_when_the_vm_was_recovered_from_the_old_disk(cluster):
    cluster.run("vm", "recover", "db")
    cluster.run("vm", "write", "db", 2, 333, "--timeout", "2m")
    processes = cluster.vm_processes()
    mount_the_right_disk(cluster)
    cluster.await_state("vm", "db", "RUNNING")
    cluster.run("vm", "write", "db", 3, 444)
    assert cluster.vm_processes() == processes
    cluster.crash("host-0")
    cluster.start_only("host-0")
    assert [cluster.read("db", slot) for slot in (1, 2, 3)] == [222, 333, 444]
