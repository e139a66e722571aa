"""Hosts' memory, devices, pools and cordons, as an operator meets them on real processes."""

import os
import signal

from support.cluster import SMALL, eventually


def host_of(cluster, vm):
    return cluster.json("vm", "show", vm)["host"]


def test_a_host_offers_the_machines_memory_unless_told_otherwise(cluster):
    machine = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE")
    assert int(cluster.json("host", "show", "host-0")["spec"]["memory_bytes"]) == machine


def test_vms_fill_hosts_up_to_their_limits_and_no_further(start_cluster):
    cluster = start_cluster("--hosts", "2", "--memory", "16MiB", "--models", "a1 = 4, b2")
    cluster.run("vm", "create", "one", "--on", "host-0", "--memory", "4MiB", "--devices", 3)
    cluster.run("vm", "create", "two", "--memory", "4MiB", "--devices", 3)
    assert host_of(cluster, "two") == "host-1"
    for flags, why in [(("4MiB", "--devices", 2), "(2 of model a1)"), (("13MiB", "--devices", 1), "13 MiB of free")]:
        assert why in cluster.run("vm", "create", "three", "--memory", *flags, status=4).stderr
    assert len(cluster.json("vm", "list")) == 2

    shown = cluster.run("host", "show", "host-0").stdout
    assert "4 MiB in use and 12 MiB free, of 16 MiB" in shown
    assert "a1: 3 in use and 1 free, of 4; b2: 0 in use, with no limit" in shown
    listed = cluster.run("host", "list").stdout
    assert "4 MiB/16 MiB" in listed and "a1:3/4" in listed


def test_a_host_changes_its_pool_while_it_runs_and_keeps_it_after_a_restart(start_cluster):
    cluster = start_cluster("--hosts", "2")
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("host", "label", "--set", "pool=batch", "host-1", "--set", "canary = yes")
    run = cluster.json("host", "show", "host-1")["run"]
    cluster.kill("host-1")
    cluster.run("up")
    eventually(lambda: cluster.json("host", "show", "host-1")["run"] != run, "the new agent")
    assert cluster.json("host", "show", "host-1")["spec"]["labels"] == {"pool": "batch", "canary": "yes"}
    assert "the only room is in another pool" in cluster.json("migrate", "db", status=1)["failure"]["detail"]

    cluster.run("host", "label", "--label", "canary=yes", "--remove", "pool")
    cluster.run("migrate", "db")
    assert host_of(cluster, "db") == "host-1"
    assert "pool removed" in cluster.run("audit").stdout
    assert "is not KEY=VALUE" in cluster.run("host", "label", "host-1", "--set", "pool", status=2).stderr
    assert "nothing to change" in cluster.run("host", "label", "host-1", status=2).stderr


def test_a_vm_that_dies_on_a_cordoned_host_starts_on_another_with_its_writes(cluster):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("vm", "write", "db", 1, 111)
    cluster.run("host", "cordon", "host-0", "--reason", "a failing device")
    [process] = cluster.vm_processes()
    os.kill(process, signal.SIGKILL)
    eventually(lambda: host_of(cluster, "db") != "host-0", "another host to get the VM")
    assert cluster.run("vm", "read", "db", 1, "--timeout", "1m").stdout == "111\n"
    assert not cluster.json("host", "show", "host-0")["avoided"]


def test_a_vm_that_dies_while_it_migrates_off_a_cordoned_host_recovers_there_and_is_not_said_to_have_moved(cluster):
    name = cluster.start_slow_migration("db")["name"]
    cluster.run("vm", "write", "db", 1, 111)
    cluster.run("host", "cordon", "host-0", "--reason", "a new kernel")
    os.kill(int((cluster.dir / "host-0/run/db/lock").read_text()), signal.SIGKILL)

    def over_or_retried():
        migration = cluster.json("migration", "show", name)
        return (migration["state"] != "RUNNING" or migration["attempts"] > 1) and migration

    assert eventually(over_or_retried, "the migration to go on")["state"] == "RUNNING"
    assert (cluster.read("db", 1), host_of(cluster, "db")) == (111, "host-0")


def test_a_drain_moves_a_small_vm_aside_for_one_that_needs_a_whole_host(start_cluster):
    cluster = start_cluster("--models", "a1=4")
    for name, host, devices in [("large", "host-0", 4), ("one", "host-1", 1), ("two", "host-2", 2)]:
        cluster.run("vm", "create", name, "--on", host, "--memory", "4MiB", "--devices", devices)
    cluster.run("drain", "host-0", "--dry-run")
    cluster.run("drain", "host-0")
    assert [host_of(cluster, vm) for vm in ("large", "one", "two")] == ["host-1", "host-2", "host-2"]
    assert cluster.json("migration", "show", "one")["makes_room_for"] == "large"
