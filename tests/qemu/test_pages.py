"""A real guest's memory goes from shared memory, and every page arrives, whatever happens on the way."""

import contextlib
import ctypes
import itertools
import os
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.api import Api
from support.cluster import PATIENCE_S, Cluster, eventually
from support.real_guests import BOOT, PATIENT, Guest, fill_with_images, give_test_points, held, own_network, qemu_img

MIB = 1 << 20
PIDFD_GETFD = 438


@pytest.fixture
def images(tmp_path):
    return fill_with_images(tmp_path)


def logs_of(cluster):
    return "".join(log.read_text() for log in cluster.dir.glob("host-*/log"))


@contextlib.contextmanager
def in_first_round(cluster, guest, to):
    """Yields while a cap keeps the migration there, with some of the guest's pages sent."""
    source = guest.shown()["host"]
    cluster.run("host", "set", source, "--cap", "1MiB/s")
    name = cluster.json("migrate", guest.name, "--to", to, "--no-wait", *PATIENT)["name"]

    def sent():
        return int(cluster.json("migration", "show", name).get("tally", {}).get("sent_bytes", 0))

    eventually(lambda: sent() > MIB, "some pages to have arrived")
    yield name
    cluster.run("host", "set", source, "--cap", 0)


def break_links_to(cluster, host):
    """Shuts down the connections that its agent has accepted on its migration port."""
    pid, port = cluster.program(host)["pid"], int(cluster.flag(host, "--listen").rpartition(":")[2])
    process = os.pidfd_open(pid)
    for number in os.listdir(f"/proc/{pid}/fd"):
        copy = ctypes.CDLL(None).syscall(PIDFD_GETFD, process, int(number), 0)
        if copy < 0:
            continue
        with contextlib.suppress(OSError):
            each = socket.socket(fileno=copy)
            try:
                if each.family != socket.AF_UNIX and each.getsockname()[1] == port and each.getpeername():
                    each.shutdown(socket.SHUT_RDWR)
            finally:
                each.detach()
        os.close(copy)
    os.close(process)


def kill_qemu_on(cluster, host):
    for pid, command in cluster.processes(host).items():
        if command[0].endswith("qemu-system-x86_64"):
            os.kill(pid, signal.SIGKILL)


def keep_talking(connection, done):
    for value in itertools.count(1):
        print(f"write 1 {value}\nread 1", file=connection, flush=True)
        assert connection.readline() + connection.readline() == f"ok\nok {value}\n"
        if done.wait(0.002):
            return value


def create_busy_guest(cluster, images):
    """One pause in two is undone, since its device regrows."""
    qemu_img("create", "-f", "qcow2", images / "web.qcow2", "8M")
    regrowth = {"bytes": 65536, "on": "PAUSE", "chance": 0.5, "times": 1}
    devices = {"count": 1, "model": "a1", "initial_bytes": 65536, "state_bytes": MIB, "can_regrow": True}
    devices["behaviour"] = {"load_ms": 20, "regrow": [regrowth]}
    qemu = {"kernel": "kernel", "initrd": "initrd", "vcpus": 2, "compare_memory": True}
    qemu["command_line"] = f"{BOOT} fill=32 hot=8 dirty=8192 disk_load=1 devices=1 address=192.0.2.2/24"
    qemu |= {"disks": [{"image": "web.qcow2"}], "nics": [{"bridge": "br0"}]}
    spec = {"memory_bytes": 128 * MIB, "backend": "qemu", "qemu": qemu, "devices": [devices]}
    Api(cluster).CreateVm(name="web", spec=spec)
    return Guest.existing(cluster, "web")


def move_with(fault, cluster, guest):
    source = guest.shown()["host"]
    to = "host-1" if source == "host-0" else "host-0"
    if fault == "none":
        return cluster.json("migrate", guest.name, "--to", to, *PATIENT)
    if fault == "source's agent dies in the pause":
        with held(cluster, guest.name, to, source, "paused") as name:
            cluster.kill(source)
        (cluster.dir / "points" / f"{source}-paused").unlink(missing_ok=True)
        cluster.start(source)
    else:
        with in_first_round(cluster, guest, to) as name:
            (break_links_to if fault == "links break" else kill_qemu_on)(cluster, to)
    return cluster.await_state("migration", name, "COMPLETED")


def test_no_page_differs_with_disk_and_network_traffic_broken_links_and_killed_processes(images):
    faults = ("links break", "none", "destination's QEMU dies", "none", "source's agent dies in the pause")
    faults += ("none",) * 15
    count = int(os.environ.get("BATON_REAL_MIGRATIONS", len(faults)))
    flags = ("--images", images, "--bridge", "br0", "--hosts", 2)
    with own_network("br0", "192.0.2.1/24"), Cluster(*flags) as cluster, ThreadPoolExecutor() as pool:
        give_test_points(cluster, "host-0", "host-1")
        guest = create_busy_guest(cluster, images)
        boot, done = guest.stat().boot, threading.Event()
        with socket.create_connection(("192.0.2.2", 7), PATIENCE_S) as connection:
            client = pool.submit(keep_talking, connection.makefile("rw"), done)
            try:
                moves = [move_with(fault, cluster, guest) for fault in itertools.islice(itertools.cycle(faults), count)]
            finally:
                done.set()
            last = client.result()
        assert guest.ask("read 1") == f"ok {last}"
        undone = sum(move.get("tally", {}).get("pauses_undone", 0) for move in moves)
        lost = sum(move["attempts"] - 1 for move in moves)
        print(f"{len(moves)} migrations, {undone} undone pauses, {lost} attempts lost")
        assert (guest.ask("audit"), guest.stat().boot) == ("ok 0 0 0", boot)
        assert undone > 0 and lost > 0 and "transfer_resumed" in logs_of(cluster)
        assert "checksum_mismatch" not in logs_of(cluster)


def test_pages_that_the_guest_reports_as_free_while_they_wait_to_be_sent_fail_no_check(start_cluster, images):
    cluster = start_cluster("--images", images, "--hosts", 2)
    guest = Guest(cluster, "db", memory="256MiB")
    guest.stat()
    assert guest.succeeds("mount -t ramfs junk /tmp && yes $(seq 999) | dd of=/tmp/j bs=1M count=128 iflag=fullblock")
    cluster.run("vm", "set", "db", "--no-compression")
    with in_first_round(cluster, guest, "host-1") as name:
        assert guest.succeeds("umount /tmp")
        # Linux begins to report them after 2 s.
        time.sleep(5)
    assert cluster.await_state("migration", name, "COMPLETED")["attempts"] == 1
    assert "checksum_mismatch" not in logs_of(cluster)
