"""A real guest whose disk fails or is slow as it changes hosts."""

import contextlib
import math
import time

import pytest
from support.cluster import eventually
from support.faulty_file import FaultyFile
from support.real_guests import PATIENT, Guest, fill_with_images, give_test_points, held, qemu_img


@pytest.fixture
def disk(tmp_path):
    (tmp_path / "images").mkdir()
    for name in ("db.qcow2", "second.qcow2"):
        qemu_img("create", "-f", "qcow2", fill_with_images(tmp_path / "images") / name, "8M")
    with FaultyFile(tmp_path / "images/db.qcow2") as faulty:
        yield faulty


@pytest.fixture
def guest(disk, start_cluster):
    cluster = start_cluster("--images", disk.path.parent, "--hosts", 2)
    guest = Guest(cluster, "db", "--disk", "db.qcow2", "--disk", "second.qcow2")
    assert guest.ask("write 1 11") == "ok"
    guest.boot = guest.stat().boot
    return guest


def assert_sound(guest):
    assert (guest.ask("write 2 22"), guest.ask("read 1")) == ("ok", "ok 11")
    guest.cluster.run("migrate", "db", *PATIENT)
    assert (guest.ask("read 2"), guest.stat().boot) == ("ok 22", guest.boot)


def migrate_with_failing_reads(guest, disk, count):
    """An idle guest reads nothing, and both QEMUs have the image open by the time of the pause."""
    give_test_points(guest.cluster, "host-0")
    with held(guest.cluster, "db", "host-1", "host-0", "paused") as migration:
        disk.reads_to_fail = count
    return migration


def test_a_guest_arrives_with_a_working_disk_though_a_read_fails_in_the_handover(guest, disk):
    guest.cluster.await_state("migration", migrate_with_failing_reads(guest, disk, 1), "COMPLETED")
    assert disk.failed_reads == 1
    assert_sound(guest)


def test_a_guest_runs_on_neither_host_until_its_disk_can_be_read_again(guest, disk):
    cluster, migration = guest.cluster, migrate_with_failing_reads(guest, disk, math.inf)
    source_tries = lambda: "qemu_will_not_run" in (cluster.dir / "host-0/log").read_text()
    eventually(lambda: source_tries() or cluster.host_of("db") != "host-0", "the handover to end")
    assert cluster.host_of("db") == "host-0"
    disk.reads_to_fail = 0
    cluster.await_state("migration", migration, "COMPLETED", "FAILED")
    assert_sound(guest)


def test_a_guest_is_not_paused_for_a_flush_that_its_budget_has_no_time_for(guest, disk):
    guest.type("while sleep 0.2; do dd if=/init of=/dev/vda bs=4k seek=1600 conv=sync oflag=direct 2>&-; done &")
    guest.stat()
    disk.flush_s = 2
    refused = guest.cluster.json("migrate", "db", "--pause-budget", "2s", "--deadline", "10m", status=1)
    assert refused["failure"]["advice"].startswith("allow a pause of")
    assert not refused.get("tally", {}).get("pauses_undone")
    disk.flush_s = 0
    assert_sound(guest)


def test_a_slow_disk_that_the_guest_has_not_written_does_not_count(disk, start_cluster):
    cluster = start_cluster("--images", disk.path.parent, "--hosts", 2)
    cluster.run("vm", "create", "db", "--memory", "128MiB", "--disk", "db.qcow2")
    disk.flush_s = 10
    cluster.run("migrate", "db", *PATIENT)


def longest_silence_in_a_migration(guest):
    guest.type("while sleep 0.1; do echo tick; done")
    guest.cluster.run("migrate", "db", "--pause-budget", "2s", "--no-wait")
    console, longest_silence = guest.cluster.dir / "host-0/run/db/console.log", 0

    def has_ended():
        nonlocal longest_silence
        with contextlib.suppress(FileNotFoundError):
            longest_silence = max(longest_silence, time.time() - console.stat().st_mtime)
        return not guest.shown()["migration"]

    eventually(has_ended, "the migration to end")
    return longest_silence


def test_a_pause_keeps_its_budget_though_only_qemus_own_flush_is_slow(guest, disk):
    guest.type("dd if=/bin/busybox of=/dev/vda bs=64k seek=100 count=1 oflag=direct")
    guest.stat()
    disk.writers_flush_s = 4
    assert longest_silence_in_a_migration(guest) < 3


class PauseOverruns(AssertionError):
    pass


@pytest.mark.xfail(reason="open bug: nothing cuts QEMU's use of the storage short", raises=PauseOverruns)
def test_a_pause_keeps_its_budget_though_the_storage_turns_slow_within_it(guest, disk):
    cluster = guest.cluster
    give_test_points(cluster, "host-1")
    guest.type("while sleep 0.1; do echo tick; done")
    with held(cluster, "db", "host-1", "host-1", "handover", "--pause-budget", "2s", "--deadline", "10m"):
        disk.next_read_s, began = 3, time.time()
    eventually(lambda: b"tick" in (cluster.dir / "host-1/run/db/console.log").read_bytes(), "the guest to run")
    if (paused_s := time.time() - began) >= 3:
        raise PauseOverruns(f"it stood still for {paused_s:.1f} s")
