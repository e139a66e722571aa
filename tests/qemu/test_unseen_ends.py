"""A guest that hangs or switches itself off, when no migration or agent is there to notice."""

import os
import signal

import pytest
from support.cluster import SMALL, eventually
from support.real_guests import Guest, fill_with_images


@pytest.fixture
def cluster(tmp_path, start_cluster):
    return start_cluster("--images", fill_with_images(tmp_path), "--hosts", 2)


def test_a_vm_that_hangs_is_unknown_until_it_answers_or_is_restarted(cluster):
    cluster.run("vm", "create", "simulated", "--on", "host-1", *SMALL)
    guest = Guest(cluster, "real")
    frozen = cluster.vm_processes("host-1")
    for pid in (*frozen, *guest.qemu_pids()):
        os.kill(pid, signal.SIGSTOP)
    for vm, host in (("real", "host-0"), ("simulated", "host-1")):
        eventually(lambda: "does not answer" in cluster.await_state("vm", vm, "UNKNOWN")["waiting_for"], "the reason")
        eventually(lambda: "does not answer" in cluster.run("drain", host, "--dry-run", status=None).stdout, "a no")
    for pid in frozen:
        os.kill(pid, signal.SIGCONT)
    cluster.await_state("vm", "simulated", "RUNNING")
    cluster.run("vm", "restart", "real")


def test_the_power_of_a_process_that_never_answers_a_new_agent_can_be_cut(cluster):
    guest = Guest(cluster, "db")
    [process] = cluster.vm_processes("host-0")
    cluster.kill("host-0")
    os.kill(process, signal.SIGSTOP)
    cluster.start("host-0")
    cluster.run("vm", "stop", "db", "--force", "--no-wait")
    cluster.await_state("vm", "db", "STOPPED")
    assert not guest.qemu_pids()


def test_a_vm_that_never_answers_a_new_agent_is_unknown_and_can_be_restarted(cluster):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    processes = cluster.vm_processes("host-0")
    cluster.kill("host-0")
    for pid in processes:
        os.kill(pid, signal.SIGSTOP)
    cluster.start("host-0")
    eventually(lambda: "does not answer" in cluster.await_state("vm", "db", "UNKNOWN")["waiting_for"], "the reason")
    cluster.run("vm", "restart", "db")


def test_a_guest_that_powers_off_with_no_agent_stays_off_when_its_host_dies(cluster):
    guest = Guest(cluster, "db")
    guest.stat()
    cluster.kill("host-0")
    cluster.run("vm", "console", "db", "--run-dir", cluster.dir / "host-0/run", input="poweroff -f\n", status=None)
    eventually(lambda: list(cluster.dir.glob("storage/vms/db/ended-*")), "the storage to be told")
    cluster.crash("host-0")
    cluster.start("host-0")
    cluster.await_state("vm", "db", "STOPPED")
    assert not guest.qemu_pids()
