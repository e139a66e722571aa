"""A host that mounts a copy of the storage boots no guest from the copy's disks."""

import functools
import shutil
import time

import pytest
from support.cluster import eventually
from support.real_guests import Guest, fill_with_images, qemu_img


@pytest.fixture
def guest(start_cluster, tmp_path):
    """It runs on host-0, and has synced a write since the copy was made."""
    (tmp_path / "images").mkdir()
    images = fill_with_images(tmp_path / "images")
    cluster = start_cluster("--images", images)
    qemu_img("create", "-f", "raw", images / "db.raw", "8M")
    guest = Guest(cluster, "db", "--disk", "db.raw")
    assert guest.ask("write 1 11") == "ok"
    copy_tree = functools.partial(shutil.copytree, symlinks=True, ignore=shutil.ignore_patterns(".*"))
    copy_tree(cluster.dir / "storage", tmp_path / "copy", ignore=shutil.ignore_patterns(".*", "images"))
    copy_tree(images, tmp_path / "copy/images")
    assert guest.ask("write 1 22") == "ok"
    return guest


def await_refusal(guest):
    def is_refused():
        assert not guest.qemu_pids()
        return "is a copy of storage" in guest.shown().get("waiting_for", "")

    eventually(is_refused, "the guest's reason")


def test_not_its_own_guest_after_a_reboot(guest, tmp_path):
    cluster = guest.cluster
    for host in ("host-1", "host-2"):
        cluster.run("host", "cordon", host, "--reason", "to keep the guest where it is")
    cluster.crash("host-0")
    cluster.set_flag("host-0", "--storage-dir", str(tmp_path / "copy"))
    cluster.start_only("host-0")
    await_refusal(guest)

    cluster.set_flag("host-0", "--storage-dir", str(cluster.dir / "storage"))
    cluster.restart("host-0")
    eventually(guest.qemu_pids, "the guest to boot from the original")
    assert guest.ask("read 1") == "ok 22"


def test_nor_a_fenced_hosts_while_the_only_witness_is_slow(guest, tmp_path):
    cluster = guest.cluster
    cluster.run("host", "cordon", "host-1", "--reason", "to leave only host-2")
    cluster.crash("host-2")
    cluster.crash("host-0")
    cluster.fence("host-0")
    cluster.set_flag("host-2", "--storage-dir", str(tmp_path / "copy"))
    with cluster.paused("host-1"):
        cluster.start_only("host-2")
        time.sleep(1.5)
    await_refusal(guest)
