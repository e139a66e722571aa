"""An image is a file, whatever becomes of its names."""

import contextlib
import json
import os
import shutil
import signal
import stat
import subprocess
from pathlib import Path

import pytest
from support.cluster import PROGRAMS, eventually
from support.real_guests import Guest, fill_with_images, qemu_img

PATIENT = ("--pause-budget", "20s", "--deadline", "10m")
EVERY_KIND = ("--kernel", "kernel", "--initrd", "initrd", "--disk", "db.raw", "--disk", "shared.raw,readonly")
ANOTHER_FILE = "is not the file that the guest has open on its source"


@pytest.fixture
def images(tmp_path):
    folder = tmp_path / "images"
    folder.mkdir()
    for name in ("db.raw", "shared.raw"):
        (folder / name).write_bytes(bytes(2**20))
    return fill_with_images(folder)


@pytest.fixture
def cluster(images, start_cluster):
    return start_cluster("--images", images, "--hosts", 2)


def create(cluster, name, *flags):
    cluster.run("vm", "create", name, "--on", "host-0", "--memory", "128MiB", *flags)


def create_stopped(cluster, name, *flags):
    create(cluster, name, *flags)
    cluster.run("vm", "stop", name, "--force")


def refusal(cluster, name, *flags):
    create(cluster, name, *flags, "--no-wait")
    why = cluster.await_state("vm", name, "FAILED", "RUNNING").get("waiting_for", "")
    cluster.run("vm", "delete", name)
    return why


def replace_with_a_copy(image):
    """Returns the name that the file has now."""
    kept = image.rename(f"{image}.kept")
    shutil.copy(kept, image)
    return kept


def await_refusal_by_host_1(cluster, vm):
    """The guest must run on in the same QEMU."""
    guest, log = Guest.existing(cluster, vm), cluster.dir / "host-1/log"
    qemus, refusals = guest.qemu_pids(), log.read_text().count(ANOTHER_FILE)
    name = cluster.json("migrate", vm, "--to", "host-1", "--no-wait", *PATIENT)["name"]
    has_ended = lambda: log.read_text().count(ANOTHER_FILE) > refusals or cluster.host_of(vm) != "host-0"
    eventually(has_ended, "an attempt to end")
    cluster.run("migration", "cancel", name, status=None)
    assert cluster.host_of(vm) == "host-0"
    cluster.await_state("migration", name, "FAILED", "CANCELLED")
    eventually(lambda: guest.qemu_pids() == qemus, "only the first QEMU to be left")


def test_a_dry_run_names_an_image_that_was_replaced_or_is_gone_until_it_is_back(cluster, images):
    create(cluster, "db", *EVERY_KIND)
    dry_run = lambda status: cluster.run("drain", "host-0", "--dry-run", *PATIENT, status=status).stdout
    dry_run(0)
    kept = replace_with_a_copy(images / "shared.raw")
    assert "shared.raw is no longer the file" in dry_run(1)
    (images / "shared.raw").unlink()
    assert "shared.raw is missing" in dry_run(1)
    kept.rename(images / "shared.raw")
    dry_run(0)


@pytest.mark.parametrize("name", ["kernel", "initrd", "db.raw", "shared.raw"])
def test_a_guest_does_not_move_while_a_name_leads_to_another_file(cluster, images, name):
    create(cluster, "db", *EVERY_KIND)
    kept = replace_with_a_copy(images / name)
    refused = cluster.json("migrate", "db", *PATIENT, status=1)
    assert f"image {name} is no longer the file" in refused["failure"]["detail"]
    assert "put that file back" in refused["failure"]["advice"]
    kept.rename(images / name)
    cluster.run("migrate", "db", *PATIENT)
    cluster.run("migrate", "db", *PATIENT)


def test_a_refused_arrival_takes_no_disk(cluster, images):
    (images / "link.raw").symlink_to("db.raw")
    create(cluster, "db", "--disk", "link.raw")
    (images / "link.raw").unlink()
    (images / "link.raw").symlink_to("shared.raw")
    cluster.run("migrate", "db", *PATIENT, status=1)
    create(cluster, "other", "--disk", "shared.raw")


def test_a_guest_does_not_move_to_a_host_where_the_name_is_another_files(cluster, images, tmp_path):
    if os.geteuid() != 0:
        pytest.skip("mounting needs root")
    create(cluster, "db", "--disk", "db.raw")
    shutil.copytree(images, tmp_path / "copy", symlinks=True)
    script = f'mount --bind {tmp_path}/copy {images} && exec "$@"'
    run_agent_as(
        cluster, "host-1", shutil.which("unshare"), "--mount", "sh", "-c", script, "sh", PROGRAMS / "baton-host"
    )
    await_refusal_by_host_1(cluster, "db")


def test_a_name_that_changes_and_changes_back_misleads_nobody(cluster, images, tmp_path):
    # The name is put right as the destination starts QEMU: after it has looked the name up, and before the source does.
    qemu = tmp_path / "qemu-system-x86_64"
    qemu.write_text(f'#!/bin/bash\n[[ $* = *-incoming* ]] && kill -STOP $$\nexec {shutil.which(qemu.name)} "$@"\n')
    qemu.chmod(0o755)
    cluster.restart("host-1", environment={"PATH": f"{tmp_path}:{os.environ['PATH']}"})
    create(cluster, "db", "--disk", "db.raw")
    guest = Guest.existing(cluster, "db")
    [source], disk = guest.qemu_pids(), replace_with_a_copy(images / "db.raw").stat().st_ino
    migration = cluster.json("migrate", "db", "--no-wait", *PATIENT)["name"]

    def let_qemu_start():
        for pid, command in cluster.processes("host-1").items():
            if str(qemu) in command:
                with contextlib.suppress(FileNotFoundError):
                    (images / "db.raw.kept").rename(images / "db.raw")
                os.kill(pid, signal.SIGCONT)
        return cluster.json("migration", "show", migration)["state"] == "COMPLETED"

    eventually(let_qemu_start, "the migration to complete")
    [destination] = set(guest.qemu_pids()) - {source}
    assert disks_of(destination) == {disk} and ANOTHER_FILE in (cluster.dir / "host-1/log").read_text()


def disks_of(pid):
    """The inodes of the raw disks that the process has really opened."""
    inodes = set()
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if ".raw" in os.readlink(link) and link.lstat().st_mode & stat.S_IRUSR:
                inodes.add(link.stat().st_ino)
    return inodes


def run_agent_as(cluster, host, *words):
    cluster.kill(host, signal.SIGTERM)
    state = json.loads((cluster.dir / "cluster.json").read_text())
    next(each for each in state["programs"] if each["name"] == host)["command"][:1] = map(str, words)
    (cluster.dir / "cluster.json").write_text(json.dumps(state))
    cluster.start(host)


def moved_with_a_link_left(old, new):
    old.rename(new)
    old.symlink_to(new.name)


@pytest.mark.parametrize("give_name", [os.link, os.symlink, os.rename, moved_with_a_link_left])
def test_a_stopped_guests_disk_is_its_own_under_any_name(cluster, images, give_name):
    create_stopped(cluster, "db", "--disk", "db.raw")
    give_name(images / "db.raw", images / "other.raw")
    for flags in (("--disk", "other.raw"), ("--disk", "other.raw,readonly"), ("--kernel", "other.raw")):
        assert "belongs to VM db" in refusal(cluster, "other", *flags)
    (images / "db.raw.owner").unlink()
    create(cluster, "other", "--disk", "other.raw")


def test_a_renamed_disk_stays_its_guests_without_times_of_creation_or_extended_attributes(
    images, tmp_path, start_cluster
):
    if os.geteuid() != 0 or not shutil.which("bindfs") or not os.access("/dev/fuse", os.W_OK):
        pytest.skip("this needs root, FUSE and bindfs")
    (tmp_path / "mount").mkdir()
    subprocess.run(["bindfs", "--xattr-none", "-o", "entry_timeout=0", images, tmp_path / "mount"], check=True)
    try:
        cluster = start_cluster("--images", tmp_path / "mount", "--hosts", 1)
        create_stopped(cluster, "db", "--disk", "db.raw")
        (images / "db.raw").rename(images / "other.raw")
        assert "belongs to VM db" in refusal(cluster, "other", "--disk", "other.raw")
    finally:
        subprocess.run(["umount", "--lazy", tmp_path / "mount"], check=True)


def test_an_owner_link_of_0_2_0_covers_hard_links_and_still_lets_its_guest_start(cluster, images):
    (images / "db.raw.owner").symlink_to("db")
    (images / "backup").mkdir()
    os.link(images / "db.raw", images / "backup/db.raw")
    assert "belongs to VM db" in refusal(cluster, "other", "--disk", "backup/db.raw")
    create(cluster, "db", "--disk", "db.raw")
    cluster.run("migrate", "db", *PATIENT)


def test_what_a_stopped_guest_reads_no_other_may_write(cluster, images):
    create_stopped(cluster, "web", *EVERY_KIND)
    for name in ("kernel", "initrd", "shared.raw"):
        assert "is read by VM web" in refusal(cluster, "typo", "--disk", name)
    cluster.run("vm", "start", "web")
    cluster.run("vm", "delete", "web")
    (images / "shared.raw.readers/web").unlink()
    create(cluster, "writer", "--disk", "shared.raw")


def test_a_start_that_fails_changes_nothing(cluster, images):
    (images / "text").write_text("not a kernel")
    (images / "same.raw").symlink_to("db.raw")
    before = sorted(images.rglob("*"))
    assert "no image missing.raw" in refusal(cluster, "db", "--disk", "db.raw", "--disk", "missing.raw")
    assert "QEMU has exited" in refusal(cluster, "db", "--disk", "db.raw", "--kernel", "text")
    assert "[same.raw]" in refusal(cluster, "db", "--disk", "db.raw", "--disk", "same.raw")
    assert sorted(images.rglob("*")) == before


@pytest.mark.parametrize("file", ["db.qcow2", "blob"])
def test_a_qcow2_disk_is_not_opened_raw_through_a_link(cluster, images, file):
    qemu_img("create", "-f", "qcow2", images / file, "8M")
    for link in ("link.qcow2", "link.raw"):
        (images / link).symlink_to(file)
    create(cluster, "db", "--disk", "link.qcow2")
    cluster.run("vm", "delete", "db")
    assert "must end in .qcow2" in refusal(cluster, "db", "--disk", "link.raw")


@pytest.mark.parametrize("image", ["kernel", "initrd"])
def test_a_guest_whose_boot_file_is_written_over_reboots_as_it_was_and_stays_until_that_is_undone(
    cluster, images, image
):
    guest, original = Guest(cluster, "db"), (images / image).read_bytes()
    boot, qemus = guest.stat().boot, guest.qemu_pids()
    (images / image).write_bytes(b"the start of a copy")
    guest.type("reboot -f")
    eventually(lambda: guest.stat().boot != boot, "the reboot")
    assert guest.qemu_pids() == qemus
    (images / image).write_bytes(original[:-1] + bytes([original[-1] ^ 1]))
    assert (
        f"image {image} has been written over" in cluster.json("migrate", "db", *PATIENT, status=1)["failure"]["detail"]
    )
    (images / image).write_bytes(original)
    cluster.run("migrate", "db", *PATIENT)


def test_a_guest_is_not_restarted_onto_what_is_no_kernel_or_another_disk_but_is_onto_a_new_kernel(cluster, images):
    guest = Guest(cluster, "db", "--disk", "db.raw")
    boot = guest.stat().boot
    for name in ("kernel", "db.raw"):
        kept = (images / name).rename(images / "kept")
        (images / name).write_bytes(bytes(2**20))
        assert f"image {name} is no longer the file" in cluster.run("vm", "restart", "db", status=4).stderr
        kept.rename(images / name)
    assert guest.stat().boot == boot
    shutil.copyfile(images / "kernel", images / "new").rename(images / "kernel")
    cluster.run("vm", "restart", "db")
    assert guest.stat().boot != boot


def test_a_guest_does_not_move_onto_a_disk_that_is_smaller_than_it_was_told(cluster, images):
    create(cluster, "db", "--disk", "db.raw")
    os.truncate(images / "db.raw", 2**19)
    assert "db.raw has been made smaller" in cluster.json("migrate", "db", *PATIENT, status=1)["failure"]["detail"]
    os.truncate(images / "db.raw", 2**21)
    cluster.run("migrate", "db", *PATIENT)


def test_an_image_of_another_format_is_refused_by_name_unless_it_is_only_data(cluster, images):
    for kind, name in {"vmdk": "VMDK", "vdi": "VDI", "vhdx": "VHDX", "vpc": "VHD", "qed": "QED"}.items():
        qemu_img("create", "-f", kind, images / f"{kind}.img", "1M")
        assert f"is in the {name} format" in refusal(cluster, kind, "--disk", f"{kind}.img")
    archive = Path(shutil.make_archive(images / "files", "gztar", images, "db.raw")).name
    assert "is an archive (gzip)" in refusal(cluster, "packed", "--disk", f"{archive},readonly")
    create(cluster, "db", "--disk", "db.raw", "--disk", f"{archive},readonly")
    cluster.run("vm", "stop", "db", "--force")
    # A guest may write what it likes to its own disk.
    (images / "db.raw").write_bytes((images / "vmdk.img").read_bytes())
    cluster.run("vm", "start", "db")
    cluster.run("migrate", "db", *PATIENT)
