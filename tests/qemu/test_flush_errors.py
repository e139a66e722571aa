"""Storage reports a lost write once, to a flush that a migration causes. The guest must hear of it."""

import errno
import re
import threading
import time
import uuid

import pytest
from support.cluster import eventually
from support.faulty_file import FSYNC, FaultyFile
from support.real_guests import PATIENT, Guest, fill_with_images, qemu_img

CLOSE = 25


class FailsOneFlush(FaultyFile):
    """Only QEMU has the file open for writing, and only the flush ahead flushes it without."""

    fails, has_flushed_ahead = None, False

    def __init__(self, path):
        super().__init__(path)
        self.qemu_has_flushed = threading.Event()

    def _carry_out(self, operation, arguments):
        if operation == CLOSE:
            return self._close(by_qemu=arguments[0])
        if operation == FSYNC and arguments[0]:
            self.qemu_has_flushed.set()
        answer = super()._carry_out(operation, arguments)
        if operation == FSYNC:
            self.has_flushed_ahead |= not arguments[0]
            self._fail_if("pause" if arguments[0] else "flush ahead")
        return answer

    def _close(self, by_qemu):
        """The kernel lets no two syncs of a FUSE file overlap, but a close can end after a later sync."""
        if self.fails == "close" and self.has_flushed_ahead and not by_qemu:
            self.has_flushed_ahead = False
            if self.qemu_has_flushed.wait(0.45):
                time.sleep(2)
                self._fail_if("close")
        return b""

    def _fail_if(self, which):
        if self.fails == which:
            self.fails = None
            raise OSError(errno.EIO, "")


@pytest.fixture
def disk(tmp_path, request):
    kind = getattr(request, "param", "raw")
    (tmp_path / "images").mkdir()
    for name in ("db", "unused"):
        qemu_img("create", "-f", kind, fill_with_images(tmp_path / "images") / f"{name}.{kind}", "8M")
    with FailsOneFlush(tmp_path / f"images/db.{kind}") as faulty:
        yield faulty


@pytest.fixture
def guest(disk, start_cluster):
    cluster = start_cluster("--images", disk.path.parent, "--hosts", 2)
    guest = Guest(cluster, "db", "--disk", disk.path.name, "--disk", f"unused{disk.path.suffix}")
    guest.boot = guest.stat().boot
    write_without_a_sync(guest, disk)
    return guest


def write_without_a_sync(guest, disk):
    assert succeeds(guest, "dd if=/bin/busybox of=/dev/vda bs=4k seek=1600 count=1 oflag=direct")
    disk.qemu_has_flushed.clear()


def succeeds(guest, command):
    tag, console = uuid.uuid4().hex[:8], guest.cluster.dir / guest.shown()["host"] / "run/db/console.log"
    guest.type(f"{command}; echo {tag}:$?")
    return eventually(lambda: re.search(rf"{tag}:(\d)".encode(), console.read_bytes()), command)[1] == b"0"


def syncs(guest, device="vda"):
    """It writes nothing, and QEMU skips the flush of a node that it takes for clean."""
    return succeeds(guest, f"dd if=/dev/null of=/dev/{device} conv=fsync")


def assert_stays_until_it_has_heard(guest):
    refused = guest.cluster.json("migrate", "db", *PATIENT, status=1)
    assert "failed to flush a disk" in refused["failure"]["detail"]
    assert syncs(guest, "vdb")
    assert not syncs(guest)
    eventually(lambda: syncs(guest), "the disk to work again")
    guest.cluster.run("migrate", "db", *PATIENT)
    assert guest.stat().boot == guest.boot
    assert succeeds(guest, "dd if=/dev/vda bs=4k skip=1600 count=1 iflag=direct | cmp -n 4096 - /bin/busybox")


@pytest.mark.parametrize("disk", ["raw", "qcow2"], indirect=True)
@pytest.mark.parametrize("flush", ["pause", "flush ahead"])
def test_the_guests_next_sync_fails_and_it_moves_only_after_that(guest, disk, flush):
    disk.fails = flush
    guest.cluster.run("migrate", "db", *PATIENT, status=1)
    assert not disk.fails
    assert_stays_until_it_has_heard(guest)


def test_a_flush_that_fails_after_its_pause_was_called_off_is_passed_on(guest, disk):
    disk.fails, disk.writers_flush_s = "pause", 4
    migration = guest.cluster.json("migrate", "db", *PATIENT, "--no-wait")["name"]
    eventually(disk.qemu_has_flushed.is_set, "the pause")
    guest.cluster.run("migration", "cancel", migration, status=None)
    guest.cluster.await_state("migration", migration, "FAILED")
    disk.writers_flush_s = 0
    assert_stays_until_it_has_heard(guest)


def test_a_guest_does_not_leave_while_a_flush_ahead_may_yet_fail(guest, disk):
    disk.fails = "close"
    # A pause may fall between two flushes, and then none fails.
    for _ in range(6):
        source = guest.shown()["host"]
        guest.cluster.run("migrate", "db", *PATIENT, status=None)
        if guest.shown()["host"] == source:
            return assert_stays_until_it_has_heard(guest)
        time.sleep(2.5)
        assert disk.fails
        write_without_a_sync(guest, disk)


def test_a_disk_that_was_synced_long_ago_is_not_flushed_ahead(guest, disk):
    assert syncs(guest)
    # A write counts as recent for 10 s after the source has seen it.
    time.sleep(20)
    disk.fails = "flush ahead"
    guest.cluster.run("migrate", "db", *PATIENT)
    assert disk.fails
    assert syncs(guest)


@pytest.mark.parametrize("disk", ["raw", "qcow2"], indirect=True)
def test_a_failed_flush_does_not_hold_a_guest_whose_write_cache_is_off(guest, disk):
    assert syncs(guest)
    assert succeeds(guest, "echo write through > /sys/block/vda/cache_type")
    write_without_a_sync(guest, disk)
    disk.fails = "flush ahead"
    guest.cluster.run("migrate", "db", *PATIENT)
    assert not disk.fails
    assert guest.stat().boot == guest.boot


def test_a_disk_whose_write_cache_is_off_excuses_no_other(guest, disk):
    assert succeeds(guest, "echo write through > /sys/block/vdb/cache_type")
    disk.fails = "flush ahead"
    guest.cluster.run("migrate", "db", *PATIENT, status=1)
    assert_stays_until_it_has_heard(guest)


@pytest.mark.xfail(strict=True, reason="QEMU's counts do not show that a recent write came before the latest sync")
def test_a_failed_flush_ahead_does_not_harm_a_guest_that_syncs_each_write(guest, disk):
    write = "dd if=/init of=/dev/vda bs=4k seek=1600 count=1 oflag=direct conv=fsync 2>&-"
    assert succeeds(guest, f"(while {write}; do sleep 1; done; touch /told) & sleep 2")
    disk.fails = "flush ahead"
    guest.cluster.run("migrate", "db", *PATIENT)
    assert succeeds(guest, "sleep 2; [ ! -e /told ]")
