"""A real guest that cannot move live leaves its host as its owner allows, and is never killed for that."""

import pytest
from support.real_guests import Guest, fill_with_images, qemu_img

# No real guest's pause fits it.
STUCK = ("--pause-budget", "1ms")


@pytest.fixture(scope="module")
def images(tmp_path_factory):
    return fill_with_images(tmp_path_factory.mktemp("images"))


@pytest.fixture
def cluster(images, start_cluster):
    return start_cluster("--images", images)


def guest_with_a_write(cluster, images, name, *flags):
    qemu_img("create", "-f", "qcow2", images / f"{name}.qcow2", "8M")
    guest = Guest(cluster, name, "--disk", f"{name}.qcow2", *STUCK, *flags)
    assert guest.ask("write 1 11") == "ok"
    return guest


def test_a_long_pause_keeps_its_memory(cluster, images):
    guest = guest_with_a_write(cluster, images, "paused", "--when-stuck", "pause", "--longest-pause", "1m")
    boot = guest.stat().boot
    assert cluster.json("drain", "host-0")["vms_paused_long"] == 1
    assert (guest.stat().boot, guest.ask("read 1"), guest.ask("audit")) == (boot, "ok 11", "ok 0 0 0")


def test_a_restart_boots_it_elsewhere_from_its_disk(cluster, images):
    guest = guest_with_a_write(cluster, images, "restarted", "--when-stuck", "restart")
    assert cluster.json("drain", "host-0")["vms_restarted"] == 1
    shown = guest.shown()
    assert (shown["state"], shown["started_from"]) == ("RUNNING", "restart") and shown["host"] != "host-0"
    assert guest.ask("read 1") == "ok 11" and len(guest.qemu_pids()) == 1
    events = cluster.run("events", "--vm", "restarted").stdout
    assert "vm_shutdown" in events and "vm_crashed" not in events
    cluster.run("vm", "stop", "restarted")


def test_one_that_ignores_its_shutdown_runs_on(cluster):
    guest = Guest(cluster, "deaf", *STUCK, "--when-stuck", "restart", settings="acpi=off")
    boot = guest.stat().boot
    assert "no_shutdown" in cluster.run("drain", "host-0", "--deadline", "5s", status=1).stdout
    shown = guest.shown()
    assert (shown["state"], shown["host"], guest.stat().boot) == ("RUNNING", "host-0", boot)
    assert not any(host.get("reserved_slots") for host in cluster.json("host", "list"))
    cluster.run("migrate", "deaf", "--pause-budget", "20s", "--override-budget")
