"""An operator says that a host is off, when only its agent is."""

import os
import signal
import time

import pytest
from support.cluster import eventually
from support.real_guests import Guest, fill_with_images
from support.store import restore


@pytest.fixture
def disk(tmp_path):
    disk = fill_with_images(tmp_path) / "db.raw"
    disk.write_bytes(bytes(8 << 20))
    return disk


def is_written_within(disk, seconds):
    before = disk.read_bytes()
    time.sleep(seconds)
    return disk.read_bytes() != before


def test_a_fenced_hosts_guest_stops_writing_its_disk(tmp_path, start_cluster, disk):
    cluster = start_cluster("--images", tmp_path)
    Guest(cluster, "db", "--disk", disk.name, settings="disk_load=1").stat()
    cluster.kill("host-0")
    # Its next process gets a file of its own, so that no lock keeps that out and its writes do not count.
    old_disk = disk.rename(tmp_path / "old.raw")
    disk.write_bytes(bytes(8 << 20))
    eventually(lambda: is_written_within(old_disk, 1), "the guest to write with no agent")
    cluster.fence("host-0")
    eventually(lambda: cluster.host_of("db") != "host-0", "the guest to be given to another host")
    time.sleep(3)
    assert not is_written_within(old_disk, 3)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["dead agent", "frozen agent"])
def test_the_guest_boots_on_its_new_host_with_what_it_had_synced(tmp_path, start_cluster, disk, fault):
    cluster = start_cluster("--images", tmp_path)
    guest = Guest(cluster, "db", "--disk", disk.name, settings="disk_load=1")
    assert guest.ask("write 1 11") == "ok"
    [old_qemu] = guest.qemu_pids()
    os.kill(cluster.program("host-0")["pid"], fault)
    try:
        cluster.fence("host-0")
        eventually(lambda: old_qemu not in guest.qemu_pids(), "the fenced copy to end")
        assert cluster.await_state("vm", "db", "RUNNING")["host"] != "host-0"
        assert (guest.ask("read 1"), guest.ask("audit")) == ("ok 11", "ok 0 0 0")
    finally:
        cluster.crash("host-0")


def test_a_guest_that_was_recovered_from_a_backup_suspends_its_old_copy_and_keeps_it(tmp_path, start_cluster, disk):
    cluster = start_cluster("--images", tmp_path, "--hosts", 5)
    guest = Guest(cluster, "db", "--disk", disk.name, settings="disk_load=1")
    guest.stat()
    [old_qemu] = guest.qemu_pids()
    cluster.run("cluster", "backup", cluster.dir / "backup")
    cluster.kill("host-0")
    restore(cluster, cluster.dir / "backup")
    cluster.fence("host-0")
    cluster.await_state("vm", "db", "MISSING")
    # The old copy keeps its locks, so the guest cannot start, and the command gives up waiting for that.
    cluster.run("vm", "recover", "db", "--timeout", "10s", status=None)
    eventually(lambda: "copy_suspended" in (cluster.dir / "host-0/log").read_text(), "the old copy to be suspended")
    eventually(lambda: not is_written_within(disk, 3), "its writes to stop")
    assert old_qemu in guest.qemu_pids()
