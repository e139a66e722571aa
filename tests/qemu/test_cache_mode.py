"""A disk's write cache is on or off after a move as the guest believes it to be."""

import pytest
from support.cluster import eventually
from support.real_guests import PATIENT, Guest, fill_with_images, give_test_points, held, qemu_img
from support.releases import LAST_RELEASE, needs_release, programs_of
from support.upgrade import command_line_of, upgrade_control_plane, upgrade_host

DISKS = ("--disk", "a.qcow2", "--disk", "b.raw", "--disk", "c.raw,readonly")


class PortsAreNeeded(AssertionError):
    pass


@pytest.fixture
def images(tmp_path):
    (tmp_path / "images").mkdir()
    for name in ("a.qcow2", "b.raw", "c.raw"):
        qemu_img("create", "-f", name.partition(".")[2], tmp_path / "images" / name, "8M")
    return fill_with_images(tmp_path / "images")


def set_mode(guest, device, mode):
    assert guest.succeeds(f"echo write {mode} > /sys/block/{device}/cache_type")


def assert_modes(guest, **modes):
    """Linux asks the device for the first file, and has what it believes in the second."""
    for device, mode in modes.items():
        for file in ("cache_type", "queue/write_cache"):
            assert guest.succeeds(f"grep -q {mode} /sys/block/{device}/{file}"), (device, file)


def test_each_disk_keeps_the_mode_that_the_guest_set_during_the_migration(images, start_cluster):
    cluster = start_cluster("--images", images, "--hosts", 2)
    give_test_points(cluster, "host-0")
    guest = Guest(cluster, "db", *DISKS, "--vcpus", 2)
    boot = guest.stat().boot
    set_mode(guest, "vdb", "through")
    with held(cluster, "db", "host-1", "host-0", "precopy") as migration:
        set_mode(guest, "vda", "through")
        set_mode(guest, "vdb", "back")
    cluster.await_state("migration", migration, "COMPLETED")
    assert_modes(guest, vda="through", vdb="back")
    cluster.run("migrate", "db", *PATIENT)
    assert_modes(guest, vda="through", vdb="back")
    assert guest.succeeds("grep -qx 16384 /sys/block/vda/size") and guest.stat().boot == boot


@pytest.mark.xfail(reason="open bug: a cache mode is restored through I/O ports", raises=PortsAreNeeded, strict=True)
def test_a_guest_moves_with_a_disks_io_ports_switched_off(images, start_cluster):
    cluster = start_cluster("--images", images, "--hosts", 2)
    guest = Guest(cluster, "db", "--disk", "b.raw")
    guest.stat()
    set_mode(guest, "vda", "through")
    # The PCI command register: memory and bus mastering stay on.
    assert guest.succeeds(r"printf '\006' | dd of=/sys/block/vda/device/../config bs=1 seek=4 conv=notrunc")
    cluster.run("migrate", "db", *PATIENT, "--no-wait")

    def has_moved():
        if "I/O ports switched off" in (cluster.dir / "host-0/log").read_text():
            raise PortsAreNeeded
        return guest.shown()["host"] == "host-1"

    eventually(has_moved, "the move")
    assert_modes(guest, vda="through")


@needs_release(LAST_RELEASE)
@pytest.mark.parametrize("moves_before", [0, 2])
def test_a_guest_that_the_last_release_booted_gets_its_mode_back(images, start_cluster, moves_before):
    with command_line_of(programs_of(LAST_RELEASE)):
        cluster = start_cluster("--images", images, "--hosts", 2)
        guest = Guest(cluster, "db", *DISKS)
        boot = guest.stat().boot
        set_mode(guest, "vda", "through")
        for _ in range(moves_before):
            cluster.run("migrate", "db", *PATIENT)
        cluster.run("vm", "create", "other", "--on", "host-1", "--memory", "8MiB")
    upgrade_control_plane(cluster)
    upgrade_host(cluster, "host-1")
    cluster.run("migrate", "db", "--to", "host-1", *PATIENT)
    assert_modes(guest, vda="through", vdb="back")
    cluster.run("migrate", "db", "--to", "host-0", *PATIENT)
    assert guest.stat().boot == boot
