"""Storage reports a lost write once, to whichever sync comes next. The guest must hear of it, and only of that."""

import contextlib
import errno
import threading
import time
from pathlib import Path

import pytest
from support import faulty_file
from support.cluster import PATIENCE_S, eventually
from support.faulty_file import FSYNC, FaultyFile
from support.real_guests import PATIENT, Guest, copying, fill_with_images, qemu_img

WRITE = "dd if=/bin/busybox of=/dev/vda bs=4k seek=1600 count=1 oflag=direct 2>/dev/null"
both_formats = pytest.mark.parametrize("disk", ["raw", "qcow2"], indirect=True)


class FailsOneSync(FaultyFile):
    """Once it is armed, the next sync fails, as soon as `may_answer` is set. A write waits for `may_write`."""

    is_armed, error = False, errno.EIO

    def __init__(self, path):
        super().__init__(path)
        self.is_failing, self.may_answer, self.is_holding_write, self.may_write = (threading.Event() for _ in range(4))
        self.may_answer.set()
        self.may_write.set()

    def arm(self, is_armed=True):
        self.is_armed = is_armed

    def _carry_out(self, operation, arguments):
        if operation == faulty_file.WRITE and not self.may_write.is_set():
            self.is_holding_write.set()
            self.may_write.wait(PATIENCE_S)
        if operation == FSYNC and self.is_armed:
            self.is_armed = False
            self.is_failing.set()
            self.may_answer.wait(PATIENCE_S)
            raise OSError(self.error, "")
        return super()._carry_out(operation, arguments)


@pytest.fixture
def disk(tmp_path, request):
    kind = getattr(request, "param", "raw")
    (tmp_path / "images").mkdir()
    for name in ("db", "other"):
        qemu_img("create", "-f", kind, fill_with_images(tmp_path / "images") / f"{name}.{kind}", "8M")
    with FailsOneSync(tmp_path / f"images/db.{kind}") as faulty:
        yield faulty


@pytest.fixture
def guest(disk, start_cluster):
    """It has a write that it has not synced on each disk."""
    cluster = start_cluster("--images", disk.path.parent, "--hosts", 2)
    guest = Guest(cluster, "db", "--disk", disk.path.name, "--disk", f"other{disk.path.suffix}")
    guest.boot = guest.stat().boot
    assert guest.succeeds(f"{WRITE} && {WRITE.replace('vda', 'vdb')}")
    return guest


def sync_of(device):
    """It writes nothing, and QEMU skips the flush of a node that it takes for clean."""
    return f"dd if=/dev/null of=/dev/{device} conv=fsync 2>/dev/null"


def turn_cache_off(guest, device="vda"):
    assert guest.succeeds(f"echo write through > /sys/block/{device}/cache_type")


def migrate_into_a_failing(flush, guest, disk):
    """For the pause's, the disk has only one unsynced write, which stays in flight until flushing ahead is over."""
    cluster = guest.cluster
    if flush == "flush ahead":
        disk.arm()
        return cluster.json("migrate", "db", *PATIENT, "--no-wait")["name"]
    # FUSE would keep the destination from opening a file that has a write in flight.
    with copying(cluster, "db") as migration:
        assert guest.succeeds(sync_of("vda"))
        disk.may_write.clear()
        assert guest.succeeds(f"{WRITE} & true")
        eventually(disk.is_holding_write.is_set, "the write")
        disk.arm()
    eventually(lambda: cluster.json("migration", "show", migration)["progress"]["phase"] == "PHASE_PAUSED", "the pause")
    assert not disk.is_failing.is_set()
    disk.may_write.set()
    return migration


def assert_moves(guest):
    guest.cluster.run("migrate", "db", *PATIENT)
    assert guest.stat().boot == guest.boot
    assert guest.succeeds("dd if=/dev/vda bs=4k skip=1600 count=1 iflag=direct | cmp -n 4096 - /bin/busybox")


def assert_stays_until_it_has_heard(guest, request=sync_of("vda")):
    assert guest.succeeds("wait; true")
    refused = guest.cluster.json("migrate", "db", *PATIENT, status=1)
    assert "failed to flush a disk" in refused["failure"]["detail"]
    dry_run = ("drain", "host-0", "--dry-run", *PATIENT)
    assert "failed to flush a disk" in guest.cluster.run(*dry_run, status=1).stdout
    assert guest.succeeds(sync_of("vdb"))
    assert not guest.succeeds(request)
    assert guest.succeeds(request)
    guest.cluster.run(*dry_run)
    assert_moves(guest)


@both_formats
@pytest.mark.parametrize("flush", ["pause", "flush ahead"])
def test_the_guests_next_sync_fails_and_it_moves_only_after_that(guest, disk, flush):
    ended = guest.cluster.await_state("migration", migrate_into_a_failing(flush, guest, disk), "FAILED", "COMPLETED")
    assert (disk.is_failing.is_set(), ended["state"]) == (True, "FAILED")
    assert_stays_until_it_has_heard(guest)


@pytest.mark.parametrize("flush", ["pause", "flush ahead"])
def test_a_flush_that_fails_after_its_migration_was_cancelled_is_passed_on(guest, disk, flush):
    disk.may_answer.clear()
    migration = migrate_into_a_failing(flush, guest, disk)
    eventually(disk.is_failing.is_set, "the flush")
    guest.cluster.run("migration", "cancel", migration, "--no-wait")
    if flush == "flush ahead":
        guest.cluster.await_state("migration", migration, "FAILED")
    disk.may_answer.set()
    guest.cluster.await_state("migration", migration, "FAILED")
    assert_stays_until_it_has_heard(guest)


@both_formats
def test_a_sync_that_follows_a_failing_flush_at_once_fails_and_the_guest_runs_meanwhile(guest, disk):
    disk.may_answer.clear()
    disk.arm()
    guest.cluster.run("migrate", "db", *PATIENT, "--no-wait")
    eventually(disk.is_failing.is_set, "the flush ahead")
    assert guest.succeeds(f"({sync_of('vda')} && touch /deceived) & true")
    assert guest.succeeds("until grep -qs '(dd) D' /proc/[0-9]*/stat; do :; done")
    assert guest.shown()["host"] == "host-0"
    disk.may_answer.set()
    assert guest.succeeds("wait; [ ! -e /deceived ]")


@both_formats
def test_a_guest_whose_cache_is_off_hears_of_a_lost_write_from_its_next(guest, disk):
    turn_cache_off(guest)
    disk.arm()
    guest.cluster.run("migrate", "db", *PATIENT, status=1)
    assert_stays_until_it_has_heard(guest, WRITE)


@both_formats
def test_a_passing_error_does_not_harm_a_guest_whose_cache_is_off(guest, disk):
    turn_cache_off(guest)
    assert guest.succeeds(WRITE)
    disk.arm()
    assert_moves(guest)
    disk.arm(False)
    assert guest.succeeds(WRITE)


@both_formats
def test_a_passing_error_does_not_harm_a_guest_that_has_just_synced(guest, disk):
    assert guest.succeeds(f"{WRITE} conv=fsync")
    disk.arm()
    assert_moves(guest)
    assert not disk.is_failing.is_set()
    assert guest.succeeds(sync_of("vda"))


class AnswersAWriteLate(FailsOneSync):
    """It loses a write, and confirms it half a second after it has failed a sync. FUSE passes on one at a time."""

    loses_next_write = False

    def _carry_out(self, operation, arguments):
        if operation != faulty_file.WRITE or not self.loses_next_write:
            return super()._carry_out(operation, arguments)
        self.loses_next_write = False
        time.sleep(0.5)
        return arguments[16:20] + bytes(4)


def is_in_pwrite(process):
    pwrites = {"18", "296", "328"}
    # A thread may end as it is read.
    with contextlib.suppress(OSError):
        return any(call.read_text().split()[0] in pwrites for call in Path(f"/proc/{process}").glob("task/*/syscall"))


def test_a_write_that_is_in_flight_as_a_flush_fails_is_not_confirmed_however_late_it_returns(tmp_path, start_cluster):
    (tmp_path / "images").mkdir()
    qemu_img("create", "-f", "raw", fill_with_images(tmp_path / "images") / "db.raw", "8M")
    with AnswersAWriteLate(tmp_path / "images/db.raw") as disk:
        cluster = start_cluster("--images", disk.path.parent, "--hosts", 2)
        guest = Guest(cluster, "db", "--disk", "db.raw")
        guest.stat()
        turn_cache_off(guest)
        assert guest.succeeds(WRITE)
        [qemu] = guest.qemu_pids()
        disk.may_answer.clear()
        disk.arm()
        cluster.run("migrate", "db", *PATIENT, "--no-wait")
        eventually(disk.is_failing.is_set, "the flush ahead")
        disk.loses_next_write = True
        assert guest.succeeds(f"({WRITE} && touch /deceived) & true")
        eventually(lambda: is_in_pwrite(qemu), "the write")
        disk.may_answer.set()
        assert guest.succeeds("wait; [ ! -e /deceived ]")


def test_a_disk_whose_write_cache_is_off_excuses_no_other(guest, disk):
    turn_cache_off(guest, "vdb")
    disk.arm()
    guest.cluster.run("migrate", "db", *PATIENT, status=1)
    assert_stays_until_it_has_heard(guest)


@pytest.mark.parametrize("error", [errno.EIO, errno.ENOSPC], ids=errno.errorcode.get)
def test_a_failure_of_the_guests_own_sync_is_heard_once_and_is_never_tried_again_for_it(guest, disk, error):
    disk.error = error
    disk.arm()
    assert not guest.succeeds(sync_of("vda"))
    assert guest.succeeds(sync_of("vda"))
    assert_moves(guest)


def test_a_scsi_driver_that_repeats_a_failed_flush_cannot_hide_a_lost_write(disk, start_cluster):
    """Linux tries six times, with no delay. So the disk's syncs go on failing."""
    cluster = start_cluster("--images", disk.path.parent, "--hosts", 1)
    guest = Guest(cluster, "db", "--disk", f"{disk.path.name},scsi")
    guest.load_more_drivers("sda")
    assert guest.succeeds(WRITE.replace("vda", "sda"))
    disk.arm()
    assert not guest.succeeds(sync_of("sda"))
    assert not guest.succeeds(sync_of("sda"))
