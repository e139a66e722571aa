"""A controller restarts while an empty host is off. VMs wait for a majority of the hosts, and never for that one."""

import os
import shutil
import signal
from pathlib import Path

from support.cluster import PROGRAMS, SMALL, eventually
from support.store import edit_command, stop


def create(cluster, vm, host):
    cluster.run("vm", "create", vm, "--on", host, *SMALL)
    cluster.run("vm", "write", vm, 1, 111)


def restart_controller(cluster):
    stop(cluster, "controller-0")
    cluster.start_only("controller-0")


def test_the_vms_of_a_fenced_host_and_of_a_rebooted_one_start_again(start_cluster):
    cluster = start_cluster("--hosts", "4")
    create(cluster, "db", "host-0")
    create(cluster, "web", "host-1")
    cluster.run("drain", "host-3", "--reason", "repair")
    for host in ("host-3", "host-0", "host-1"):
        cluster.crash(host)
    restart_controller(cluster)
    cluster.start_only("host-1")
    cluster.await_state("host", "host-0", "UNREACHABLE")
    cluster.fence("host-0")

    for vm in ("db", "web"):
        cluster.run("vm", "write", vm, 2, 222, "--timeout", "2m")
        assert cluster.read(vm, 1) == 111
    assert len(cluster.vm_processes()) == 2


def test_without_a_majority_a_vm_starts_only_on_an_operators_word(cluster):
    for vm in ("urgent", "patient"):
        create(cluster, vm, "host-0")
    stop(cluster, "controller-0")
    for host in ("host-0", "host-1", "host-2"):
        cluster.crash(host)
    cluster.start_only("controller-0", "host-0")
    eventually(lambda: "majority" in cluster.json("vm", "show", "patient")["waiting_for"], "the VM to be held back")
    cluster.await_metric("baton_hosts_awaited 1")

    cluster.run("vm", "recover", "urgent")
    assert cluster.read("urgent", 1) == 111
    assert len(cluster.vm_processes()) == 1 and cluster.listing()["patient"] == ("UNKNOWN", "host-0")

    for host in ("host-1", "host-2"):
        cluster.fence(host)
    assert cluster.read("patient", 1) == 111
    cluster.await_metric("baton_hosts_awaited 0")


def stop_vms_as_they_boot(cluster, host):
    """An agent runs the baton-vm that is beside its own program."""
    stop(cluster, host)
    agent = shutil.copy(PROGRAMS / "baton-host", cluster.dir / host)
    shutil.copy(PROGRAMS / "baton-disk", cluster.dir / host)
    wrapper = cluster.dir / host / "baton-vm"
    wrapper.write_text(f'#!/bin/sh\nkill -STOP $$\nexec "{PROGRAMS}/baton-vm" "$@"\n')
    wrapper.chmod(0o755)
    edit_command(cluster, host, lambda command: [agent, *command[1:]])
    cluster.run("up")


def test_a_vm_that_was_booting_is_listed_as_running_and_can_be_drained(cluster):
    stop_vms_as_they_boot(cluster, "host-0")
    cluster.crash("host-2")
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL, "--no-wait")
    [booting] = eventually(cluster.vm_processes, "the VM's process")
    eventually(lambda: "T (stopped)" in Path(f"/proc/{booting}/status").read_text(), "it to stop")
    restart_controller(cluster)
    cluster.await_state("host", "host-2", "UNREACHABLE")
    os.kill(booting, signal.SIGCONT)

    cluster.await_state("vm", "db", "RUNNING")
    cluster.run("vm", "write", "db", 1, 111)
    cluster.run("drain", "host-0")
    assert cluster.host_of("db") == "host-1" and cluster.read("db", 1) == 111
