"""baton vm set changes what a stopped guest is made of, and nothing else."""

import contextlib

import pytest
from support.bridges import shell
from support.cluster import SMALL, Cluster
from support.real_guests import PATIENT, Guest, fill_with_images, own_network, qemu_img
from support.releases import LAST_RELEASE, needs_release, programs_of
from support.store import restore
from support.upgrade import command_line_of, upgrade_control_plane

MAC = "02:00:00:00:00:ab"


@pytest.fixture
def cluster(tmp_path):
    flags = ("--images", fill_with_images(tmp_path), "--bridge", "br0", "--hosts", 2, "--memory", "512MiB")
    with own_network("br0", "192.0.2.1/24"), Cluster(*flags) as cluster:
        yield cluster


def stopped(cluster, name, *flags):
    guest = Guest(cluster, name, *flags)
    cluster.run("vm", "stop", name, "--force")
    return guest


def test_a_change_keeps_other_smbios_strings_and_gives_a_cpu_with_no_model_that_of_a_new_guest(cluster):
    guest = stopped(cluster, "web", "--smbios", "serial=S1", "--smbios", "sku=A")
    cluster.run("vm", "set", "web", "--smbios", "sku=B", "--cpu", ",+aes")
    settings = guest.shown()["spec"]["qemu"]
    assert (settings["smbios"], settings["cpu_model"]) == ({"serial": "S1", "sku": "B"}, "Nehalem")
    cluster.run("vm", "set", "web", "--clear", "smbios,cpu")
    settings = guest.shown()["spec"]["qemu"]
    assert not settings.get("smbios") and settings["cpu_model"] == "Nehalem"


def test_a_guest_boots_as_changed_and_keeps_its_policy_and_the_rest_of_its_spec(cluster, tmp_path):
    qemu_img("create", "-f", "raw", tmp_path / "data.raw", "8M")
    guest = stopped(cluster, "web", "--nic", f"br0,mac={MAC}", "--priority", "7", "--compare-memory")
    before = guest.shown()
    change = ("vm", "set", "web", "--memory", "192MiB", "--vcpus", "2", "--disk", "data.raw", "--nic", "br0,queues=2")
    for _ in range(2):
        cluster.run(*change, "--clear", "compare-memory", "--idempotency-key", "once")
    after = guest.shown()
    assert after["policy"] == before["policy"] and after["state"] == "STOPPED"
    assert after["spec"]["qemu"]["command_line"] == before["spec"]["qemu"]["command_line"]
    assert not after["spec"]["qemu"].get("compare_memory")
    assert cluster.run("audit").stdout.count("SetVmSpec") == 1

    cluster.run("vm", "start", "web")
    guest.stat()
    cluster.run("migrate", "web", *PATIENT)
    seen = shell(
        guest, "nproc; cat /sys/class/net/eth0/address /sys/block/vda/size; awk '{ print $2; exit }' /proc/meminfo"
    )
    assert seen.split()[:3] == ["2", MAC, "16384"] and int(seen.split()[3]) > 128 << 10


def test_a_change_is_refused_and_leaves_the_spec_as_it_was(cluster):
    def refusal(*flags, status, vm="web"):
        return cluster.run("vm", "set", vm, *flags, status=status).stderr

    cluster.run(
        "vm", "create", "other", "--on", "host-1", "--kernel", "kernel", "--memory", "64MiB", "--nic", f"br0,mac={MAC}"
    )
    cluster.run("vm", "create", "simulated", *SMALL)
    guest = stopped(cluster, "web")
    before = guest.shown()["spec"]
    assert "run 'baton vm stop other' first" in refusal("--vcpus", "2", vm="other", status=4)
    assert "is simulated" in refusal("--memory", "8MiB", vm="simulated", status=4)
    assert "VM other has the MAC address" in refusal("--nic", f"br0,mac={MAC}", status=4)
    assert "bridge:br1" in refusal("--nic", "br1", status=4)
    assert "memory" in refusal("--memory", "1GiB", status=4)
    assert "need a --kernel" in refusal("--clear", "kernel", "--disk", "root.raw", status=2)
    assert "not both" in refusal("--vcpus", "2", "--clear", "vcpus", status=2)
    assert "separate commands" in refusal("--vcpus", "2", "--priority", "1", status=2)
    assert guest.shown()["spec"] == before


def test_the_room_that_a_guest_takes_follows_its_spec(cluster):
    def create(status):
        cluster.run("vm", "create", "next", "--on", "host-0", "--kernel", "kernel", "--memory", "256MiB", status=status)

    stopped(cluster, "web")
    cluster.run("vm", "set", "web", "--memory", "512MiB")
    create(status=4)
    cluster.run("vm", "set", "web", "--memory", "256MiB")
    create(status=0)
    cluster.run("vm", "delete", "web", "next")
    cluster.run("drain", "host-0")


def test_a_late_request_does_not_undo_a_later_change(cluster):
    etag = stopped(cluster, "web").shown()["etag"]
    cluster.run("vm", "set", "web", "--vcpus", "3")
    cluster.run("vm", "set", "web", "--vcpus", "2", "--etag", etag, status=4)
    assert cluster.json("vm", "show", "web")["spec"]["qemu"]["vcpus"] == 3


def test_a_guest_that_runs_through_a_restore_keeps_a_spec_that_is_newer_than_the_backup(cluster, tmp_path):
    guest = stopped(cluster, "web")
    cluster.run("cluster", "backup", tmp_path / "backup")
    cluster.run("vm", "set", "web", "--memory", "192MiB", "--nic", "br0")
    cluster.run("vm", "start", "web")
    boot, spec = guest.stat().boot, guest.shown()["spec"]
    restore(cluster, tmp_path / "backup")
    assert cluster.await_state("vm", "web", "RUNNING")["spec"] == spec
    cluster.run("migrate", "web", *PATIENT)
    assert guest.stat().boot == boot


@needs_release(LAST_RELEASE)
def test_a_guest_of_the_last_release_keeps_its_cpu_and_gets_nothing_that_its_host_would_overlook(tmp_path):
    flags = ("--images", fill_with_images(tmp_path), "--bridge", "br0", "--hosts", 1)
    with own_network("br0", "192.0.2.1/24"), contextlib.ExitStack() as stack:
        with command_line_of(programs_of(LAST_RELEASE)):
            cluster = stack.enter_context(Cluster(*flags))
            guest = stopped(cluster, "web")
        upgrade_control_plane(cluster)
        assert "nic:queues" in cluster.run("vm", "set", "web", "--nic", "br0,queues=2", status=4).stderr
        cluster.run("vm", "set", "web", "--vcpus", "2")
        cluster.run("vm", "start", "web")
        guest.stat()
        assert shell(guest, "grep -c 'QEMU Virtual CPU' /proc/cpuinfo") == "2"
