"""What becomes of a real guest that its owner has stopped or changed since the backup."""

import shutil

import pytest
from support.cluster import eventually
from support.real_guests import Guest, fill_with_images
from support.store import restore


@pytest.fixture
def cluster(tmp_path, start_cluster):
    for name in ("old.raw", "new.raw"):
        (tmp_path / name).write_bytes(bytes(8 << 20))
    return start_cluster("--images", fill_with_images(tmp_path))


def recover(cluster):
    """Returns the guest, once it runs or is stopped."""
    cluster.await_state("vm", "db", "MISSING")
    eventually(lambda: cluster.run("vm", "recover", "db", status=None).returncode == 0, "every host to report")
    return cluster.await_state("vm", "db", "RUNNING", "STOPPED")


def test_a_guest_that_was_stopped_while_its_host_was_down_stays_stopped(cluster):
    guest = Guest(cluster, "db")
    cluster.run("cluster", "backup", cluster.dir / "backup")
    cluster.crash("host-0")
    cluster.run("vm", "stop", "db", "--force", "--no-wait")
    restore(cluster, cluster.dir / "backup")
    cluster.start_only("host-0")
    assert recover(cluster)["state"] == "STOPPED"
    assert not guest.qemu_pids()


def test_a_guest_boots_from_the_disk_that_it_last_had_with_nothing_but_the_storage_to_say_so(cluster):
    guest = Guest(cluster, "db", "--disk", "old.raw")
    cluster.run("cluster", "backup", cluster.dir / "backup")
    cluster.run("vm", "stop", "db", "--force")
    cluster.run("vm", "set", "db", "--disk", "new.raw")
    cluster.run("vm", "start", "db")
    assert guest.ask("write 1 22") == "ok"
    cluster.run("migrate", "db", "--to", "host-1", "--pause-budget", "20s")
    cluster.restart("host-1")
    cluster.await_state("vm", "db", "RUNNING")
    controllers = [folder.name for folder in cluster.dir.glob("controller-*")]
    for program in ("host-1", *controllers):
        cluster.crash(program)
    for controller in controllers:
        shutil.rmtree(cluster.flag(controller, "--state-dir"))
    cluster.start_only(*controllers)
    restore(cluster, cluster.dir / "backup")
    cluster.start_only("host-1")
    assert recover(cluster)["state"] == "RUNNING"
    assert guest.ask("read 1") == "ok 22"
