"""A host that mounts a copy of the storage boots no guest from the copy's disks."""

import re
import shutil
import time

import pytest
from support.cluster import baton, eventually
from support.real_guests import Guest, fill_with_images, qemu_img
from support.store import restore


def copy_storage(cluster, to):
    storage = cluster.dir / "storage"
    shutil.copytree(storage, to, ignore=shutil.ignore_patterns(".*", "images"))
    shutil.copytree(storage / "images", to / "images", symlinks=True)


@pytest.fixture
def guest(start_cluster, tmp_path):
    """It runs on host-0, and has synced a write since the copy was made."""
    (tmp_path / "images").mkdir(exist_ok=True)
    images = fill_with_images(tmp_path / "images")
    cluster = start_cluster("--images", images)
    qemu_img("create", "-f", "raw", images / "db.raw", "8M")
    guest = Guest(cluster, "db", "--disk", "db.raw")
    assert guest.ask("write 1 11") == "ok"
    copy_storage(cluster, tmp_path / "copy")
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


HOSTS = ("host-0", "host-1", "host-2")


class WriteIsLost(Exception):
    pass


def await_recorded_raise(storage):
    """The second raise is asked for once the first is in the records, and the hosts have heard by the third."""
    mark = storage / "images/.mark"
    eventually(mark.exists, "the mark")
    before = mark.stat().st_size
    eventually(lambda: mark.stat().st_size >= before + 3, "the mark to rise")


def mark_to_accept(guest):
    def look():
        if guest.qemu_pids() and guest.ask("read 1") == "ok 11":
            raise WriteIsLost
        return re.search(r"is an old copy .* --mark (\d+)", guest.shown().get("waiting_for", ""))

    return eventually(look, "the guest's reason")[1]


def cut_the_power_and_mount(cluster, folder):
    for host in HOSTS:
        cluster.crash(host)
    for host in HOSTS:
        cluster.set_flag(host, "--storage-dir", str(folder))
    cluster.start_only(*HOSTS)


def test_nor_once_every_host_has_the_copy_until_an_operator_accepts_it(guest, tmp_path):
    await_recorded_raise(guest.cluster.dir / "storage")
    cut_the_power_and_mount(guest.cluster, tmp_path / "copy")
    baton("storage", "accept", tmp_path / "copy", "--mark", mark_to_accept(guest))
    eventually(guest.qemu_pids, "the guest to boot from the copy")
    assert guest.ask("read 1") == "ok 11"


def test_nor_if_a_copy_of_this_very_moment_is_mounted_under_running_agents(guest, tmp_path):
    cluster = guest.cluster
    storage = cluster.dir / "storage"
    assert guest.ask("write 1 11") == "ok"
    copy_storage(cluster, tmp_path / "fresh")
    storage.rename(tmp_path / "original")
    (tmp_path / "fresh").rename(storage)
    assert guest.ask("write 1 22") == "ok"
    await_recorded_raise(tmp_path / "original")
    cluster.run("vm", "stop", "db", "--force")
    cluster.run("vm", "start", "db", "--no-wait")
    mark_to_accept(guest)

    storage.rename(tmp_path / "fresh")
    (tmp_path / "original").rename(storage)
    eventually(guest.qemu_pids, "the guest to boot from the original")
    assert guest.ask("read 1") == "ok 22"


def test_a_storage_that_is_copied_while_its_guests_are_stopped_needs_no_word(guest, tmp_path):
    cluster = guest.cluster
    await_recorded_raise(cluster.dir / "storage")
    cluster.run("vm", "stop", "db", "--force")
    copy_storage(cluster, tmp_path / "new")
    cut_the_power_and_mount(cluster, tmp_path / "new")
    cluster.run("vm", "start", "db")
    assert guest.ask("read 1") == "ok 22"


def crash_controllers(cluster):
    controllers = [folder.name for folder in cluster.dir.glob("controller-*") if folder.is_dir()]
    for name in controllers:
        cluster.crash(name)
    return controllers


def test_nor_from_a_copy_that_was_made_after_the_controllers_last_recorded_the_mark(guest, tmp_path):
    cluster = guest.cluster
    assert guest.ask("write 1 11") == "ok"
    await_recorded_raise(cluster.dir / "storage")
    controllers = crash_controllers(cluster)
    copy_storage(cluster, tmp_path / "late")
    assert guest.ask("write 1 22", host="host-0") == "ok"
    cut_the_power_and_mount(cluster, tmp_path / "late")
    cluster.start_only(*controllers)
    mark_to_accept(guest)


def take_snapshot(images):
    """Returns a function that puts each file's bytes back in place, so that the file keeps its inode."""
    kept = {path: path.read_bytes() for path in [images / "db.raw", *images.glob(".mark"), *images.glob(".marks/*")]}

    def roll_back():
        for path, content in kept.items():
            path.write_bytes(content)

    return roll_back


def test_nor_from_a_snapshot_that_was_taken_just_before_the_guest_stopped(guest):
    cluster = guest.cluster
    images = cluster.dir / "storage/images"
    assert guest.ask("write 1 11") == "ok"
    roll_back = take_snapshot(images)
    assert guest.ask("write 1 22") == "ok"
    cluster.run("vm", "stop", "db", "--force")
    # As if the storage's mark had not risen since the snapshot.
    mark = (images / ".mark").stat().st_size if (images / ".mark").exists() else 0
    roll_back()
    (images / ".mark").write_bytes(bytes(mark))
    cluster.run("vm", "start", "db", "--no-wait")
    number = mark_to_accept(guest)

    cluster.run("vm", "stop", "db", "--force")
    baton("storage", "accept", cluster.dir / "storage", "--mark", number)
    cluster.run("vm", "start", "db")
    assert guest.ask("read 1") == "ok 11"


def test_a_store_that_is_restored_after_a_move_of_the_storage_needs_no_word(guest, tmp_path):
    cluster = guest.cluster
    cluster.run("cluster", "backup", tmp_path / "backup")
    cluster.run("vm", "stop", "db", "--force")
    copy_storage(cluster, tmp_path / "new")
    cut_the_power_and_mount(cluster, tmp_path / "new")
    cluster.run("vm", "start", "db")
    assert guest.ask("write 1 33") == "ok"
    cluster.crash(host := cluster.host_of("db"))
    restore(cluster, tmp_path / "backup")
    cluster.start_only(host)
    for host in HOSTS:
        cluster.await_state("host", host, "UP")
    cluster.await_state("vm", "db", "MISSING")
    cluster.run("vm", "recover", "db")
    cluster.await_state("vm", "db", "RUNNING")
    assert guest.ask("read 1") == "ok 33"


@pytest.mark.xfail(reason="open bug: a snapshot as new as the last recorded mark", raises=WriteIsLost, strict=True)
def test_nor_from_a_snapshot_that_was_taken_between_the_last_recorded_mark_and_a_power_cut(guest):
    cluster = guest.cluster
    assert guest.ask("write 1 11") == "ok"
    await_recorded_raise(cluster.dir / "storage")
    controllers = crash_controllers(cluster)
    roll_back = take_snapshot(cluster.dir / "storage/images")
    assert guest.ask("write 1 22", host="host-0") == "ok"
    for host in HOSTS:
        cluster.crash(host)
    roll_back()
    cluster.start_only(*HOSTS, *controllers)
    mark_to_accept(guest)


@pytest.fixture
def no_room_for_marks(tmp_path):
    """A file in the folder's place fails each raise, as a full disk would. Name it before `guest`."""
    (tmp_path / "images").mkdir()
    (tmp_path / "images/.marks").touch()


@pytest.mark.xfail(reason="open bug: a guest whose mark cannot be written has none", raises=WriteIsLost, strict=True)
def test_nor_from_a_late_copy_if_its_own_mark_could_not_be_written(no_room_for_marks, guest, tmp_path):
    test_nor_from_a_copy_that_was_made_after_the_controllers_last_recorded_the_mark(guest, tmp_path)
