"""One member's disk is full, read-only or failing. The other two must form a store without it, whenever they restart."""

import subprocess

import pytest
from support.cluster import eventually
from support.store import (
    assert_store_works_and_remembers,
    await_serving,
    disk,
    edit_command,
    logged,
    mounted,
    start_with_a_write,
    stop,
)


@pytest.fixture
def cluster(start_cluster):
    return start_with_a_write(start_cluster)


def test_a_full_disk_stays_out_and_joins_once_it_has_room(cluster):
    stop(cluster, "store-0")
    with mounted(disk(cluster, "store-0"), "-t", "tmpfs", "-o", "size=1m", "full"):
        subprocess.run(["dd", "if=/dev/zero", f"of={disk(cluster, 'store-0')}/filler"], capture_output=True)
        cluster.run("up")
        eventually(lambda: logged(cluster, "store-0", "No space left"), "store-0 to find its disk full")
        stop(cluster, "store-1")
        cluster.run("up")
        assert_store_works_and_remembers(cluster)

        subprocess.run(["mount", "-o", "remount,size=1g", disk(cluster, "store-0")], check=True)
        await_serving(cluster, "store-0")


def test_a_read_only_disk_with_the_best_log_is_passed_over(cluster):
    # Stopped last, and first by name, it has a log that no other outranks.
    stop(cluster, "controller-0", "store-2", "store-1", "store-0")
    with mounted(disk(cluster, "store-0"), "-o", "bind,ro", disk(cluster, "store-0")):
        cluster.run("up")
        assert_store_works_and_remembers(cluster)
        assert logged(cluster, "store-0", "Read-only file system")


def test_a_member_whose_etcd_always_fails_is_passed_over(cluster):
    stop(cluster, "controller-0", "store-2", "store-1", "store-0")
    edit_command(cluster, "store-0", lambda command: [*command, "--etcd", "/bin/false"])
    cluster.run("up")
    assert_store_works_and_remembers(cluster)
    assert logged(cluster, "store-0", "etcd has exited")
    assert list(disk(cluster, "store-0").glob("*/member/wal/*.wal")), "it has lost its own copy"
