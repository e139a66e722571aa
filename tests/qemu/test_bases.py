"""A qcow2 disk over base images, which only its spec names and which nobody writes."""

import shutil

import pytest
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
