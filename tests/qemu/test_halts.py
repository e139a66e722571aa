"""A guest whose storage is full, that has panicked or that cannot boot is not called running."""

import errno

import pytest
from support.cluster import eventually
from support.faulty_file import FaultyFile
from support.real_guests import PATIENT, Guest, fill_with_images, give_test_points, held, qemu_img

WRITE = "dd if=/bin/busybox of=/dev/vda bs=4k seek=1600 count=64 conv=fsync 2>/dev/null"
# mov dx, 0x505; mov al, 1; out dx, al; hlt; and halt again. A kernel's pvpanic driver does the same.
PANICS = bytes.fromhex("ba0505 b001 ee f4 ebfd").ljust(510, b"\0") + b"\x55\xaa"


@pytest.fixture
def images(tmp_path):
    (tmp_path / "images").mkdir()
    return fill_with_images(tmp_path / "images")


@pytest.fixture
def cluster(images, start_cluster):
    return start_cluster("--images", images, "--hosts", 2)


@pytest.fixture
def disk(images, request):
    path = images / f"db.{getattr(request, 'param', 'raw')}"
    qemu_img("create", "-f", path.suffix[1:], path, "8M")
    with FaultyFile(path) as faulty:
        yield faulty


@pytest.fixture
def guest(disk, cluster):
    guest = Guest(cluster, "db", "--disk", disk.path.name)
    guest.boot = guest.stat().boot
    return guest


def events_of(cluster, *kinds):
    listed = cluster.json("events", "--vm", "db")
    return [event["kind"] for event in listed if event["kind"] in kinds]


def fill(guest, disk):
    """Returns a function that waits for the write which found no room."""
    disk.is_full = True
    wrote = guest.begin(WRITE)
    assert disk.path.name in guest.cluster.await_state("vm", "db", "PAUSED")["halt"]["detail"]
    return wrote


def assert_lost_nothing(guest):
    guest.cluster.await_state("vm", "db", "RUNNING")
    assert guest.stat().boot == guest.boot
    assert guest.succeeds("dd if=/dev/vda bs=4k skip=1600 count=64 iflag=direct | cmp -n 262144 - /bin/busybox")


@pytest.mark.parametrize("disk", ["raw", "qcow2"], indirect=True)
def test_a_guest_waits_for_room_through_a_restart_of_its_agent_and_then_resumes(guest, disk, cluster):
    wrote = fill(guest, disk)
    eventually(lambda: events_of(cluster, "VM_PAUSED"), "the event")
    cluster.restart("host-0")
    cluster.await_state("vm", "db", "PAUSED")
    disk.is_full = False
    assert wrote()
    assert_lost_nothing(guest)
    eventually(lambda: events_of(cluster, "VM_RESUMED"), "the event")
    assert events_of(cluster, "VM_PAUSED", "VM_RESUMED", "VM_CRASHED") == ["VM_PAUSED", "VM_RESUMED"]


@pytest.mark.parametrize("disk", ["raw", "qcow2"], indirect=True)
def test_a_guest_whose_storage_fills_in_a_migration_moves_once_there_is_room(guest, disk, cluster):
    give_test_points(cluster, "host-1")
    with held(cluster, "db", "host-1", "host-1", "precopy") as migration:
        disk.is_full = True
        guest.type(WRITE)
        eventually(lambda: events_of(cluster, "VM_PAUSED"), "the pause")
    assert cluster.host_of("db") == "host-0"
    disk.is_full = False
    cluster.await_state("migration", migration, "COMPLETED")
    assert_lost_nothing(guest)


@pytest.mark.parametrize("error", ["ENOSPC", "EDQUOT"])
def test_a_write_that_finds_no_room_succeeds_once_there_is_some(guest, disk, error):
    disk.error_when_full = getattr(errno, error)
    disk.is_full = True
    wrote = guest.begin(WRITE)
    eventually(lambda: disk.refused_writes, "a write to be refused")
    disk.is_full = False
    assert wrote()
    assert_lost_nothing(guest)


def test_a_drain_waits_for_a_paused_guest(guest, disk, cluster):
    fill(guest, disk)
    drain = cluster.json("drain", "host-0", *PATIENT, "--no-wait")["name"]
    eventually(lambda: "room" in cluster.run("drain", "show", drain).stdout, "the drain to say why it waits")
    disk.is_full = False
    cluster.await_state("drain", drain, "FINISHED")
    assert_lost_nothing(guest)


def test_a_paused_guest_that_is_asked_to_shut_down_does_so_once_there_is_room(guest, disk, cluster):
    fill(guest, disk)
    cluster.run("vm", "stop", "db", "--no-wait")
    disk.is_full = False
    cluster.await_state("vm", "db", "STOPPED")
    assert "halt" not in guest.shown()


def test_a_paused_guests_power_can_be_cut(guest, disk, cluster):
    fill(guest, disk)
    cluster.run("vm", "stop", "db", "--force")
    eventually(lambda: not guest.qemu_pids(), "QEMU to end")


@pytest.mark.parametrize("first_sector, cause", [(PANICS, "PANICKED"), (b"", "CANNOT_BOOT")], ids=["panics", "empty"])
def test_a_guest_that_has_failed_is_halted_wherever_it_moves_until_it_boots(cluster, images, first_sector, cause):
    (images / "db.raw").write_bytes(first_sector.ljust(2**20, b"\0"))
    cluster.run("vm", "create", "db", "--on", "host-0", "--memory", "32MiB", "--disk", "db.raw")
    assert cluster.await_state("vm", "db", "HALTED")["halt"]["cause"] == cause
    eventually(lambda: events_of(cluster, "VM_HALTED"), "the event")
    cluster.run("drain", "host-0", *PATIENT)
    assert cluster.await_state("vm", "db", "HALTED")["host"] == "host-1"
    with open(images / "db.raw", "r+b") as image:
        image.write(bytes.fromhex("f4 ebfd").ljust(510, b"\0") + b"\x55\xaa")
    cluster.run("vm", "restart", "db")
    cluster.await_state("vm", "db", "RUNNING")
