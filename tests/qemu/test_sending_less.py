"""What a real guest's migration takes of its host's link and cores."""

import os

import pytest
from support.cluster import eventually
from support.real_guests import PATIENT, Guest, fill_with_images

MIB = 1 << 20


@pytest.fixture
def cluster(tmp_path, start_cluster):
    (tmp_path / "images").mkdir()
    return start_cluster("--images", fill_with_images(tmp_path / "images"), "--hosts", 2)


def move(guest):
    name = guest.cluster.json("migrate", guest.name, *PATIENT)["name"]

    def tally():
        found = guest.cluster.json("migration", "show", name)["tally"]
        # The destination's figure for the pause can come first, beside the source's last report of its progress.
        return found if int(found.get("pause_us", 0)) and int(found.get("predicted_pause_us", 0)) else None

    return {field: int(value) for field, value in eventually(tally, "the source's tally").items()}


def test_a_first_copy_is_compressed_and_arrives_whole(cluster):
    guest = Guest(cluster, "db", settings="fill=32 hot=4 dirty=2048 text=1000000")
    boot = guest.stat().boot
    cluster.run("host", "set", "host-0", "--cap", "16MiB/s")
    assert move(guest)["saved_bytes"] > 0
    assert (guest.ask("audit"), guest.stat().boot) == ("ok 0 0 0", boot)


def test_memory_that_the_guest_has_freed_is_not_sent(cluster):
    guest = Guest(cluster, "db", memory="512MiB")
    guest.stat()
    assert guest.succeeds(
        "mount -t ramfs junk /tmp && yes $(seq 1000) | dd of=/tmp/junk bs=1M count=300 iflag=fullblock"
    )
    assert move(guest)["sent_bytes"] > 300 * MIB
    assert guest.succeeds("umount /tmp")
    eventually(lambda: move(guest)["sent_bytes"] < 200 * MIB, "the guest to report its free pages")


def cores_of_threads(pid):
    return {frozenset(os.sched_getaffinity(int(thread))) for thread in os.listdir(f"/proc/{pid}/task")}


def test_all_but_qemu_keeps_to_the_cores_for_migrations(cluster):
    every_core = frozenset(os.sched_getaffinity(0))
    one_core = frozenset({max(every_core)})
    for host in ("host-0", "host-1"):
        cluster.restart(host, "--migration-cores", str(max(every_core)))
    guest = Guest(cluster, "db", settings="fill=32 text=1000000")
    guest.stat()
    move(guest)
    eventually(lambda: not cluster.vm_processes("host-0"), "the source's copy to end")
    [qemu] = guest.qemu_pids()
    assert cores_of_threads(qemu) == {every_core}
    for pid in (cluster.program("host-0")["pid"], cluster.program("host-1")["pid"], *cluster.vm_processes("host-1")):
        assert cores_of_threads(pid) == {one_core}
