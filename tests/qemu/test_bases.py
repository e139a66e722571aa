"""A qcow2 disk over base images, which only its spec names and which nobody writes."""

import os
import re
import shutil

import pytest
from support.cluster import eventually
from support.faulty_file import FaultyFile
from support.real_guests import PATIENT, Guest, fill_with_images, give_test_points, held, qemu_img

MARK = "dd if=/dev/vda bs=4k skip=1900 count=1 iflag=direct | grep -q from-the-base"
OVER_BOTH = "base=middle.qcow2,base=bases/base.raw"


def overlay(image, base, kind="qcow2"):
    qemu_img("create", "-f", "qcow2", "-u", "-b", base, "-F", kind, image, "8M")


@pytest.fixture
def images(tmp_path):
    folder = tmp_path / "images"
    (folder / "bases").mkdir(parents=True)
    (folder / "bases/base.raw").write_bytes((bytes(1900 * 4096) + b"from-the-base\n").ljust(2**23, b"\0"))
    overlay(folder / "middle.qcow2", "bases/base.raw", "raw")
    overlay(folder / "one.qcow2", "middle.qcow2")
    overlay(folder / "two.qcow2", "/var/lib/libvirt/images/middle.qcow2")
    return fill_with_images(folder)


def assert_refused(cluster, cases):
    for name, (disk, _) in cases.items():
        cluster.run("vm", "create", name, "--disk", disk, "--memory", "32MiB", "--no-wait")
    for name, (_, why) in cases.items():
        assert why in cluster.await_state("vm", name, "FAILED", "RUNNING").get("waiting_for", "")


def test_two_guests_share_bases_through_moves_and_restarts_and_leave_them_as_they_were(images, start_cluster):
    bases = lambda: [(images / name).read_bytes() for name in ("middle.qcow2", "bases/base.raw")]
    before, cluster = bases(), start_cluster("--images", images, "--hosts", 2)
    one, two = (Guest(cluster, name, "--disk", f"{name}.qcow2,{OVER_BOTH}") for name in ("one", "two"))
    assert (one.ask("write 1 11"), two.ask("write 1 22")) == ("ok", "ok")
    cluster.run("drain", "host-0", "--dry-run", *PATIENT)
    cluster.run("vm", "stop", "two", "--force")
    cluster.run("drain", "host-0", *PATIENT)
    cluster.run("vm", "start", "two")
    assert (one.ask("read 1"), two.ask("read 1")) == ("ok 11", "ok 22")
    assert one.succeeds(MARK) and two.succeeds(MARK)
    assert bases() == before


def test_no_vm_writes_a_base_under_any_name_not_even_the_one_that_had_the_overlay(images, start_cluster):
    cluster = start_cluster("--images", images, "--hosts", 1)
    cluster.run("vm", "create", "one", "--disk", f"one.qcow2,{OVER_BOTH}", "--memory", "32MiB")
    cluster.run("vm", "delete", "one")
    (images / "link.raw").hardlink_to(images / "bases/base.raw")
    why = "is the base of a disk of VM one"
    assert_refused(
        cluster,
        {"one": ("bases/base.raw", why), "link": ("link.raw", why), "other": ("middle.qcow2,base=bases/base.raw", why)},
    )


def test_a_disk_that_a_vm_writes_is_no_base(images, start_cluster):
    cluster = start_cluster("--images", images, "--hosts", 1)
    cluster.run("vm", "create", "builder", "--disk", "bases/base.raw", "--memory", "32MiB")
    cluster.run("vm", "stop", "builder", "--force")
    assert_refused(cluster, {"one": (f"one.qcow2,{OVER_BOTH}", "belongs to VM builder")})


def test_a_header_and_its_spec_must_agree(images, start_cluster, tmp_path):
    (tmp_path / "secret").write_bytes(bytes(4096))
    (images / "secret").symlink_to(tmp_path / "secret")
    shutil.copy(images / "bases/base.raw", images / "base.raw")
    overlay(images / "nosy.qcow2", tmp_path / "secret", "raw")
    overlay(images / "as-raw.qcow2", "middle.qcow2", "raw")
    qemu_img("create", "-f", "qcow2", images / "whole.qcow2", "8M")
    qemu_img("create", "-f", "qcow2", "-o", f"data_file={tmp_path}/data", images / "split.qcow2", "8M")
    overlay(images / "over-split.qcow2", "split.qcow2")
    cases = {
        "unnamed": ("nosy.qcow2", "needs a backing file"),
        "outside": ("nosy.qcow2,base=secret", "leads out of"),
        "another": ("nosy.qcow2,base=base.raw", "was made over"),
        "namesake": ("middle.qcow2,base=base.raw", "was made over bases/base.raw, not base.raw"),
        "short": ("one.qcow2,base=middle.qcow2", "middle.qcow2 needs a backing file"),
        "format": (f"as-raw.qcow2,{OVER_BOTH}", "made over a raw image"),
        "whole": ("whole.qcow2,base=base.raw", "has no backing file"),
        "split": ("over-split.qcow2,base=split.qcow2", "needs a data file"),
    }
    assert_refused(start_cluster("--images", images, "--hosts", 1), cases)


def test_a_guest_does_not_move_onto_another_base(images, start_cluster):
    cluster = start_cluster("--images", images, "--hosts", 2)
    cluster.run("vm", "create", "one", "--on", "host-0", "--disk", f"one.qcow2,{OVER_BOTH}", "--memory", "32MiB")
    kept = (images / "bases/base.raw").rename(images / "kept")
    assert "base.raw is missing" in cluster.run("drain", "host-0", "--dry-run", *PATIENT, status=1).stdout
    shutil.copy(kept, images / "bases/base.raw")
    assert "base.raw is no longer the file" in cluster.json("migrate", "one", *PATIENT, status=1)["failure"]["detail"]


def test_a_guest_arrives_with_a_working_base_though_a_read_of_that_fails_in_the_handover(images, start_cluster):
    with FaultyFile(images / "middle.qcow2") as base:
        cluster = start_cluster("--images", images, "--hosts", 2)
        guest = Guest(cluster, "one", "--disk", f"one.qcow2,{OVER_BOTH}")
        guest.stat()
        give_test_points(cluster, "host-0")
        with held(cluster, "one", "host-1", "host-0", "paused") as migration:
            base.reads_to_fail = 1
        assert cluster.await_state("migration", migration, "COMPLETED")["attempts"] == 1
        assert base.failed_reads == 1 and guest.succeeds(MARK)
        cluster.run("migrate", "one", *PATIENT)
        assert guest.succeeds(MARK)


def put_another_base(images, how):
    """It has the same size, and the same time of its last write."""
    base = images / "bases/base.raw"
    status, kept = base.stat(), base.read_bytes()
    if how == "replaced":
        base.unlink()
    base.write_bytes(kept.replace(b"from-the-base", b"from-its-heir"))
    os.utime(base, ns=(status.st_atime_ns, status.st_mtime_ns))
    return kept


def guest_that_has_written(cluster, images):
    guest = Guest(cluster, "one", "--disk", f"one.qcow2,{OVER_BOTH}")
    assert guest.ask("write 1 11") == "ok"
    eventually(lambda: '"digest":""' not in (images / "one.qcow2.bases").read_text(), "the bases to have been read")
    return guest


def refusal_to_start(cluster, name="one"):
    cluster.run("vm", "start", name, "--no-wait")
    return cluster.await_state("vm", name, "FAILED", "RUNNING").get("waiting_for", "")


@pytest.mark.parametrize("how", ["replaced", "written over"])
def test_a_guest_neither_moves_nor_restarts_nor_boots_after_a_crash_until_its_base_is_back(images, start_cluster, how):
    cluster = start_cluster("--images", images, "--hosts", 2)
    guest = guest_that_has_written(cluster, images)
    boot, kept = guest.stat().boot, put_another_base(images, how)
    failure = cluster.json("migrate", "one", *PATIENT, status=1)["failure"]
    assert failure["reason"] == "REASON_VM_BLOCKED" and "bases/base.raw" in failure["detail"]
    assert "stop and start" not in failure["advice"]
    assert "is left running" in cluster.run("vm", "restart", "one", status=4).stderr
    assert guest.stat().boot == boot
    if how == "replaced":
        with open(re.search(r"/proc/\d+/fd/\d+", failure["advice"])[0], "rb") as still_open:
            assert still_open.read() == kept

    os.kill(*guest.qemu_pids(), 9)
    assert "bases/base.raw is not the base" in cluster.await_state("vm", "one", "FAILED")["waiting_for"]
    (images / "bases/base.raw").write_bytes(kept)
    cluster.await_state("vm", "one", "RUNNING")
    assert guest.ask("read 1") == "ok 11" and guest.succeeds(MARK)
    cluster.run("migrate", "one", *PATIENT)


def test_a_copy_of_the_images_passes_and_still_knows_its_bases(images, start_cluster):
    cluster = start_cluster("--images", images, "--hosts", 2)
    guest = guest_that_has_written(cluster, images)
    os.utime(images / "bases/base.raw")
    cluster.run("migrate", "one", *PATIENT)
    cluster.run("vm", "stop", "one", "--force")
    shutil.rmtree(images / ".files")
    for name in ("one.qcow2", "one.qcow2.bases", "middle.qcow2", "bases/base.raw"):
        shutil.copyfile(images / name, images / "copy").rename(images / name)
    cluster.run("vm", "start", "one")
    assert guest.ask("read 1") == "ok 11" and guest.succeeds(MARK)
    cluster.run("vm", "stop", "one", "--force")
    put_another_base(images, "replaced")
    assert "is not the base" in refusal_to_start(cluster)


def test_a_record_follows_a_renamed_overlay_and_allows_a_renamed_base_a_rebase_and_a_new_overlay(images, start_cluster):
    cluster = start_cluster("--images", images, "--hosts", 1)
    guest = guest_that_has_written(cluster, images)

    def boots_with(disk):
        cluster.run("vm", "stop", "one", "--force")
        cluster.run("vm", "set", "one", "--disk", disk())
        return refusal_to_start(cluster) == ""

    def rename_the_base():
        (images / "bases/base.raw").rename(images / "old.raw")
        qemu_img("rebase", "-u", "-b", "old.raw", "-F", "raw", images / "middle.qcow2")
        return "one.qcow2,base=middle.qcow2,base=old.raw"

    def rebase():
        (images / "new.raw").write_bytes(bytes(2**23))
        qemu_img("rebase", "-b", "new.raw", "-F", "raw", images / "one.qcow2")
        return "one.qcow2,base=new.raw"

    def rename_the_overlay_and_change_its_base():
        (images / "one.qcow2").rename(images / "web.qcow2")
        (images / "new.raw").write_bytes(b"newer".ljust(2**23, b"\0"))
        return "web.qcow2,base=new.raw"

    def begin_again():
        overlay(images / "one.qcow2", "new.raw", "raw")
        return "one.qcow2,base=new.raw"

    assert boots_with(rename_the_base) and guest.ask("read 1") == "ok 11"
    assert boots_with(rebase) and guest.ask("read 1") == "ok 11" and guest.succeeds(MARK)
    assert not boots_with(rename_the_overlay_and_change_its_base)
    assert boots_with(begin_again)
