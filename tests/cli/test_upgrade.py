"""A running cluster of the last release, upgraded as the changelog says while its guests write."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from support.cluster import SMALL, Cluster, eventually
from support.releases import LAST_RELEASE, from_each_release, needs_release, programs_of
from support.store import await_log
from support.upgrade import command_line_of, install, upgrade, upgrade_host, upgrade_store

HOSTS = ("host-0", "host-1", "host-2")
VMS = ("db-0", "db-1", "db-2")
BUSY = (*SMALL, "--dirty", "1MiB/s", "--devices", 2, "--load", "5ms", "--regrow", "64KiB", "--regrow-times", 1)


def keep_writing(cluster, vm, stop):
    """Each write goes to a slot in turn, and one that got no answer is repeated. Returns what the slots must hold."""
    confirmed = {}
    for value in itertools.count(1):
        slot = value % 16

        def answer(request):
            answers = (cluster.ask_guest(host, vm, request) or "" for host in HOSTS)
            return next((each for each in answers if each.startswith("ok")), None)

        assert eventually(lambda: answer(f"read {slot}"), f"{vm} to answer") == f"ok {confirmed.get(slot, 0)}"
        eventually(lambda: answer(f"write {slot} {value}"), f"{vm} to confirm a write")
        confirmed[slot] = value
        if stop.wait(0.02):
            return confirmed


@from_each_release
def test_no_vm_restarts_or_loses_a_write(release):
    released = programs_of(release)
    stop = threading.Event()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        with command_line_of(released):
            cluster = stack.enter_context(Cluster("--store-members", 3, "--controller-count", 2))
            for vm, host in zip(VMS, HOSTS):
                cluster.run("vm", "create", vm, "--on", host, *BUSY)
            epochs = {vm: int(cluster.json("vm", "show", vm)["epoch"]) for vm in VMS}
        writers = {vm: pool.submit(keep_writing, cluster, vm, stop) for vm in VMS}

        def move(vm, to, *flags):
            cluster.run(*flags, "migrate", vm, "--to", to, "--pause-budget", "5s")
            epochs[vm] += 1

        def storage_of(host):
            return cluster.json("host", "show", host).get("storage", {}).get("id", "")

        try:
            upgrade_store(cluster)
            upgrade(cluster, "controller-0", until="serving")
            new, old = (("--controllers", each, "--certs", cluster.operator) for each in cluster.controllers)
            # The new command line with the old controller, and the other way round.
            move("db-0", "host-1", *old)
            with command_line_of(released):
                move("db-0", "host-0", *new)
            upgrade(cluster, "controller-1", until="serving")
            upgrade_host(cluster, "host-0")
            # To an old agent, between two, and from one.
            for to in ("host-1", "host-2", "host-0"):
                move("db-0", to)
            upgrade_host(cluster, "host-1")
            upgrade_host(cluster, "host-2")
            eventually(lambda: {storage_of(host) for host in HOSTS} == {storage_of("host-0")} != {""}, "one id")
            for vm, to in zip(VMS, HOSTS[1:] + HOSTS[:1]):
                move(vm, to)
        finally:
            stop.set()
        confirmed = {vm: writer.result() for vm, writer in writers.items()}
        # A restart raises a VM's epoch, as a move does.
        assert {vm: int(cluster.json("vm", "show", vm)["epoch"]) for vm in VMS} == epochs

        cluster.crash("host-0")
        cluster.fence("host-0")
        for vm, slots in confirmed.items():
            assert {slot: cluster.read(vm, slot) for slot in slots} == slots


@needs_release(LAST_RELEASE)
def test_agents_that_are_upgraded_too_soon_say_so_and_are_served_by_the_first_new_controller(start_cluster):
    with command_line_of(programs_of(LAST_RELEASE)):
        cluster = start_cluster("--controller-count", 3, "--racks", 3)
        for vm, host in zip(VMS, HOSTS):
            cluster.run("vm", "create", vm, "--on", host, *SMALL)
    processes = cluster.vm_processes()
    for host in HOSTS:
        install(cluster, host)
        cluster.start_only(host)
        await_log(cluster, host, "upgrade the controllers first")
    upgrade_store(cluster)
    # Whichever racks are the old controllers'.
    upgrade(cluster, "controller-0", until="serving")
    for vm in VMS:
        cluster.run("vm", "write", vm, 1, 11, "--timeout", "2m")
    assert cluster.vm_processes() == processes
    cluster.run("migrate", "db-0", "--to", "host-1", "--pause-budget", "5s")
    assert cluster.read("db-0", 1) == 11
