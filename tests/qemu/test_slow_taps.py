"""Every ioctl on a tap waits for the kernel's one lock on network devices. strace stands in for a holder of that lock."""

import contextlib
import shutil
import subprocess

import pytest
from support.cluster import Cluster, eventually
from support.real_guests import Guest, fill_with_images, give_test_points, held, own_network


@pytest.fixture
def guest(tmp_path):
    if not shutil.which("strace"):
        pytest.skip("this needs strace")
    flags = ("--images", fill_with_images(tmp_path), "--bridge", "br0", "--hosts", 2)
    with own_network("br0", "192.0.2.1/24"), Cluster(*flags) as cluster:
        give_test_points(cluster, "host-0", "host-1")
        guest = Guest(cluster, "web", "--nic", "br0", settings="address=192.0.2.2/24")
        guest.boot = guest.stat().boot
        yield guest


@contextlib.contextmanager
def hanging_taps(guest):
    """Yields a function that gives the calls which have been held up."""
    cluster, calls = guest.cluster, guest.cluster.dir / "calls"
    processes = {*guest.qemu_pids(), *cluster.vm_processes()}
    delay = ("-P", "/dev/net/tun", "-e", "trace=ioctl", "-e", "inject=ioctl:delay_enter=600s")
    words = ["strace", "-o", calls, *delay, *(f"--attach={pid}" for pid in processes)]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert all("attached" in tracer.stderr.readline() for _ in processes)
            yield lambda: [line for line in calls.read_text().splitlines() if "ioctl" in line]
        finally:
            tracer.kill()


def test_the_watchdog_undoes_a_pause_in_which_qemu_waits_to_set_up_a_tap(guest):
    cluster = guest.cluster
    with contextlib.ExitStack() as stack:
        with held(cluster, "web", "host-1", "host-0", "precopy", "--pause-budget", "2s"):
            held_up = stack.enter_context(hanging_taps(guest))
        eventually(lambda: "would not fit the budget" in (cluster.dir / "host-0/log").read_text(), "the watchdog")
        assert held_up() and guest.stat().boot == guest.boot and cluster.host_of("web") == "host-0"


def test_nothing_waits_for_a_tap_after_the_grant(guest):
    with contextlib.ExitStack() as stack:
        with held(guest.cluster, "web", "host-1", "host-1", "handover") as migration:
            held_up = stack.enter_context(hanging_taps(guest))
        guest.cluster.await_state("migration", migration, "COMPLETED")
        assert guest.stat().boot == guest.boot and not held_up()
