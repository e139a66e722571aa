"""What a cloud image finds of its machine is the same after a move and after a restart elsewhere."""

import re
import shutil
import time
import uuid
from pathlib import Path

import pytest
from support.cluster import eventually
from support.real_guests import PATIENT, Guest, copying, fill_with_images, own_network, qemu_img
from support.releases import LAST_RELEASE, needs_release, programs_of
from support.upgrade import command_line_of, upgrade_control_plane, upgrade_host

OVMF = Path("/usr/share/OVMF")
UUID = "5f0c2a1e-8b1d-4c3a-9e57-0123456789ab"
UEFI = ("--uefi", "ovmf.fd,vars=db.vars", "--memory", "128MiB", "--on", "host-0")
# As much of qemu-guest-agent as Baton uses.
AGENT = r"""a() { while read -r l; do case $l in
*get-time*) echo "{\"return\":$(date +%s)999999999,\"id\":${l##*\"id\":}";;
*set-time*) t=${l#*\"time\":}; date -s @${t:0:10} >&2;; esac; done; }""".replace(
    "\n", " "
)


@pytest.fixture
def images(tmp_path):
    (tmp_path / "images").mkdir()
    for name in ("a.qcow2", "b.raw", "seed.iso"):
        qemu_img("create", "-f", "qcow2" if name == "a.qcow2" else "raw", tmp_path / "images" / name, "8M")
    return fill_with_images(tmp_path / "images")


def restart_elsewhere(cluster, vm):
    cluster.run("vm", "stop", vm, "--force")
    cluster.run("migrate", vm, *PATIENT)
    cluster.run("vm", "start", vm)


def test_a_guest_keeps_its_identity_its_cpu_and_its_disks(images, start_cluster):
    (images / "seed.iso").write_bytes(b"from-the-seed\n".ljust(2**20, b"\0"))
    facts = (
        f"grep -qx {UUID} /sys/class/dmi/id/product_uuid",
        "grep -qx 'Acme, Inc.' /sys/class/dmi/id/sys_vendor",
        "grep -qw sse4_2 /proc/cpuinfo && grep -qw aes /proc/cpuinfo && ! grep -qw popcnt /proc/cpuinfo",
        "grep -qx first /sys/block/vda/serial",
        "grep -q second /sys/block/sda/device/vpd_pg80",
        "dd if=/dev/sr0 bs=2k count=1 iflag=direct | grep -q from-the-seed",
        "readlink -f /sys/class/net/eth0 | grep -q /0000:09:00.0/",
    )
    with own_network("br0", "192.0.2.1/24"):
        cluster = start_cluster("--images", images, "--hosts", 2, "--bridge", "br0")
        disks = ("--disk", "b.raw,serial=first", "--disk", "a.qcow2,scsi,serial=second", "--disk", "seed.iso,cdrom")
        identity = ("--uuid", UUID, "--smbios", "manufacturer=Acme, Inc.", "--nic", "br0,pci-bus=9")
        guest = Guest(cluster, "db", *disks, *identity, "--cpu", ",+aes,-popcnt", "--compare-memory")

        def check():
            assert guest.succeeds("dd if=/dev/sda bs=4k count=1 iflag=direct | cmp -n 4096 - /bin/busybox")
            assert [fact for fact in facts if not guest.succeeds(fact)] == []

        guest.load_more_drivers("sda", "sr0")
        assert guest.succeeds("dd if=/bin/busybox of=/dev/sda bs=4k count=1 oflag=direct")
        cluster.run("drain", "host-0", "--dry-run", *PATIENT)
        cluster.run("migrate", "db", *PATIENT)
        check()
        restart_elsewhere(cluster, "db")
        guest.load_more_drivers("sda", "sr0")
        check()


def test_a_guest_stays_while_it_has_a_scsi_disks_cache_off_unless_that_began_so(images, start_cluster):
    cluster = start_cluster("--images", images, "--hosts", 2)
    guest = Guest(cluster, "db", "--disk", "a.qcow2,scsi", "--disk", "b.raw,scsi,writethrough")
    guest.load_more_drivers("sda", "sdb")
    boot, cache_of = guest.stat().boot, "/sys/class/scsi_disk/0:0:0:{}/cache_type".format
    with copying(cluster, "db") as migration:
        assert guest.succeeds(f"echo write through > {cache_of(0)}")
    failure = cluster.await_state("migration", migration, "FAILED", "COMPLETED").get("failure", {})
    assert "write cache of SCSI disk a.qcow2" in failure.get("detail", "")
    assert "SCSI disk a.qcow2" in cluster.run("drain", "host-0", "--dry-run", *PATIENT, status=1).stdout
    assert guest.succeeds(f"echo write back > {cache_of(0)}")
    cluster.run("migrate", "db", *PATIENT)
    assert guest.succeeds(f"echo 1 > /sys/class/scsi_disk/0:0:0:1/device/rescan; grep -q through {cache_of(1)}")
    assert guest.stat().boot == boot


def test_a_drain_may_restart_a_guest_that_has_a_scsi_disks_cache_off(images, start_cluster):
    cluster = start_cluster("--images", images, "--hosts", 2)
    guest = Guest(cluster, "db", "--disk", "a.qcow2,scsi", "--when-stuck", "restart")
    guest.load_more_drivers("sda")
    assert guest.succeeds("echo write through > /sys/class/scsi_disk/0:0:0:0/cache_type")
    assert cluster.json("drain", "host-0", "--dry-run", *PATIENT)["vms_restarted"] == 1
    assert cluster.json("drain", "host-0", *PATIENT)["vms_restarted"] == 1


def test_a_guests_clock_is_set_after_a_long_pause(images, start_cluster):
    cluster = start_cluster("--images", images, "--hosts", 2)
    guest = Guest(cluster, "db", "--guest-agent")
    guest.load_more_drivers("vport*")
    guest.type(AGENT)
    # As if it had been paused for an hour.
    assert guest.succeeds(f"date -s @{int(time.time()) - 3600}; a <>$(echo /dev/vport*) >&0 & true")
    moved_at = int(time.time())
    cluster.run("migrate", "db", *PATIENT)
    eventually(lambda: guest.succeeds(f"[ $(date +%s) -ge {moved_at} ]"), "the clock to be set")


def await_on_console(guest, text):
    def seen():
        return re.sub(r"\x1b\[[0-9;=]*[A-Za-z]", "", guest.console_log().read_text(errors="replace"))

    eventually(lambda: re.search(text, seen()), text)


def in_shell(guest, command):
    tag = uuid.uuid4().hex[:8]
    guest.cluster.run("vm", "console", guest.name, input=f"{command} #{tag}\r")
    await_on_console(guest, f"{tag}(?s:.*)Shell>")


def set_variable(guest, name):
    in_shell(guest, f"setvar {name} -guid {UUID} -nv -bs =2a")


@pytest.fixture
def in_uefi_shell(images, start_cluster):
    """With nothing to boot, OVMF starts its shell."""
    shutil.copy(OVMF / "OVMF_CODE_4M.fd", images / "ovmf.fd")
    shutil.copy(OVMF / "OVMF_VARS_4M.fd", images / "db.vars")
    cluster = start_cluster("--images", images, "--hosts", 2)
    cluster.run("vm", "create", "db", "--disk", "b.raw", *UEFI)
    guest = Guest.existing(cluster, "db")
    await_on_console(guest, "startup.nsh")
    cluster.run("vm", "console", "db", input="\r")
    await_on_console(guest, "Shell>")
    return guest


def test_uefis_variables_outlast_a_move_in_which_they_change_and_a_cut_of_power(images, in_uefi_shell):
    guest = in_uefi_shell
    cluster = guest.cluster
    set_variable(guest, "Before")
    cluster.run("drain", "host-0", "--dry-run", *PATIENT)
    with copying(cluster, "db") as migration:
        set_variable(guest, "During")
    cluster.await_state("migration", migration, "COMPLETED")
    set_variable(guest, "After")
    refusals = lambda: (cluster.dir / "host-1/log").read_text().count("changed its UEFI variables")
    before = refusals()
    cluster.run("migrate", "db", *PATIENT)
    assert refusals() == before
    cluster.run("vm", "stop", "db", "--force")
    stored = (images / "db.vars").read_bytes()
    assert [name for name in ("Before", "During", "After") if name.encode("utf-16-le") not in stored] == []
    cluster.run("vm", "create", "thief", "--disk", "a.qcow2", *UEFI, "--no-wait")
    assert "belongs to VM db" in cluster.await_state("vm", "thief", "FAILED", "RUNNING").get("waiting_for", "")


def test_a_byte_of_flash_that_is_programmed_as_it_is_costs_the_storage_nothing(images, in_uefi_shell):
    """OVMF does that some 800,000 times to compact its store."""
    variables, offset = images / "db.vars", 0x30000

    def program(value):
        before = variables.stat().st_mtime_ns
        for byte in (0x10, value, 0xFF):
            in_shell(in_uefi_shell, f"mm {0xFFC00000 + offset:x} {byte:x} -w 1 -n")
        return variables.stat().st_mtime_ns != before, variables.read_bytes()[offset]

    assert program(0xFF) == (False, 0xFF)
    assert program(0x2A) == (True, 0x2A)


@needs_release(LAST_RELEASE)
def test_no_program_of_the_last_release_takes_a_guest_whose_settings_it_would_overlook(images, start_cluster):
    with command_line_of(programs_of(LAST_RELEASE)):
        cluster = start_cluster("--images", images, "--hosts", 2)
        old = Guest(cluster, "old")
        cluster.run("vm", "create", "other", "--on", "host-1", "--memory", "8MiB")
    create = ("vm", "create", "db", "--disk", "b.raw,serial=first", "--memory", "32MiB")
    assert "+0.4" in cluster.run(*create, status=2).stderr
    upgrade_control_plane(cluster)
    assert "disk:options" in cluster.run(*create, status=4).stderr
    upgrade_host(cluster, "host-1")
    cluster.run(*create)
    cluster.run("vm", "stop", "db", "--force")
    assert cluster.run("migrate", "db", "--to", "host-0", status=None).returncode != 0
    assert cluster.host_of("db") == "host-1"

    cluster.run("migrate", "old", *PATIENT)
    cluster.run("vm", "restart", "old")
    old.stat()
    assert old.succeeds("! grep -qw sse4_2 /proc/cpuinfo && ! grep -s . /sys/class/dmi/id/product_uuid")
