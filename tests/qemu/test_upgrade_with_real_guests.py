"""An earlier release's cluster with real guests, disks, claims and a power device, and its backup, under these programs."""

import contextlib
import itertools
import socket
import threading
import types
from concurrent.futures import ThreadPoolExecutor

import pytest
from reproductions.rig.powered_site import Site
from support.cluster import PATIENCE_S, SMALL, Cluster, eventually
from support.real_guests import Guest, fill_with_images, own_network, qemu_img
from support.releases import LAST_RELEASE, TOO_OLD, from_each_release, needs_release, programs_of
from support.store import restore
from support.upgrade import command_line_of, install, upgrade_control_plane, upgrade_host

HOSTS = ("host-0", "host-1", "host-2")
PATIENT = ("--pause-budget", "20s", "--deadline", "10m")


@pytest.fixture
def old(tmp_path, release):
    """Each host has a simulated VM. host-0 has a power device, and three real guests with a disk each, one stopped."""
    images = fill_with_images(tmp_path)
    with contextlib.ExitStack() as stack:
        with command_line_of(programs_of(release)):
            site = stack.enter_context(Site("--images", images))
            site.add_power_panel(wait="1h")
            site.give("host-0", site.outlet("host-0"))
            for host in HOSTS:
                site.run("vm", "create", f"of-{host}", "--on", host, *SMALL, "--devices", 1)
                site.run("vm", "write", f"of-{host}", 1, 11)
            guests = {}
            for name in ("moves", "stays", "stopped"):
                qemu_img("create", "-f", "qcow2", images / f"{name}.qcow2", "8M")
                guests[name] = Guest(site, name, "--disk", f"{name}.qcow2", "--compare-memory", settings="disk_load=1")
            for guest in guests.values():
                assert guest.ask("write 1 11") == "ok"
            site.run("vm", "stop", "stopped")
            boots = {guests[name]: guests[name].stat().boot for name in ("moves", "stays")}
        yield types.SimpleNamespace(site=site, boots=boots, **guests)


def assert_no_guest_has_restarted(old):
    for guest, boot in old.boots.items():
        old.site.await_state("vm", guest.name, "RUNNING")
        assert (guest.stat().boot, guest.ask("audit")) == (boot, "ok 0 0 0")
    old.site.await_state("vm", "stopped", "STOPPED")
    assert not old.stopped.qemu_pids()


def assert_disks_keep_their_owners(site):
    for owner in ("moves", "stays", "stopped"):
        site.run("vm", "create", f"not-{owner}", "--disk", f"{owner}.qcow2", "--memory", "32MiB", "--no-wait")
        assert f"belongs to VM {owner}" in site.await_state("vm", f"not-{owner}", "FAILED")["waiting_for"]
        site.run("vm", "delete", f"not-{owner}")


def assert_every_write_outlives_a_cut_of_host_0(old):
    """Its VMs can start elsewhere only if the claims that the old agent wrote are understood."""
    site = old.site
    eventually(lambda: site.json("host", "show", "host-0")["power"]["methods"][0]["checked"], "the device's check")
    assert not site.cuts
    site.run("fencing", "set", "--wait", "1s")
    site.hang("host-0")
    site.await_state("host", "host-0", "FENCED")
    assert [host for host, _ in site.cuts] == ["host-0"]
    site.run("vm", "start", "stopped", "--timeout", "2m")
    for guest in (old.moves, old.stays, old.stopped):
        assert guest.ask("read 1") == "ok 11" and len(guest.qemu_pids()) == 1
    assert [site.read(f"of-{host}", 1) for host in HOSTS] == [11, 11, 11]


@from_each_release
def test_guests_run_on_and_keep_their_disks_and_a_host_is_still_fenced_through_its_device(old):
    site = old.site
    upgrade_control_plane(site)
    upgrade_host(site, "host-0")
    # An old process leaves a new agent for an old one. The guest then goes to a new process, and from that to an old one.
    for to in ("host-1", "host-0", "host-1"):
        site.run("migrate", "moves", "--to", to, *PATIENT)
    upgrade_host(site, "host-1")
    upgrade_host(site, "host-2")
    site.run("migrate", "moves", "--to", "host-2", *PATIENT)

    assert_no_guest_has_restarted(old)
    assert_disks_keep_their_owners(site)
    assert_every_write_outlives_a_cut_of_host_0(old)


def keep_talking(connection, stop):
    """Each write is synced to the guest's disk before it is answered. Returns the last."""
    for value in itertools.count(1):
        print(f"write 1 {value}\nread 1", file=connection, flush=True)
        assert connection.readline() + connection.readline() == f"ok\nok {value}\n"
        if stop.wait(0.02):
            return value


@from_each_release
def test_a_connection_to_a_busy_guest_outlasts_the_upgrade_and_moves_between_both_releases(tmp_path, release):
    images = fill_with_images(tmp_path)
    for name in ("web.raw", "base.raw"):
        qemu_img("create", "-f", "raw", images / name, "8M")
    devices = ("--nic", "br0", "--disk", "web.raw", "--disk", "base.raw,readonly", "--compare-memory")
    stop = threading.Event()
    with own_network("br0", "192.0.2.1/24"), contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        with command_line_of(programs_of(release)):
            cluster = stack.enter_context(Cluster("--images", images, "--bridge", "br0"))
            guest = Guest(cluster, "web", *devices, settings="address=192.0.2.2/24 disk_load=1")
            boot = guest.stat().boot
        connection = stack.enter_context(socket.create_connection(("192.0.2.2", 7), PATIENCE_S))
        talk = pool.submit(keep_talking, connection.makefile("rw"), stop)
        try:
            upgrade_control_plane(cluster)
            cluster.run("migrate", "web", "--to", "host-1", *PATIENT)
            upgrade_host(cluster, "host-1")
            # An old process leaves a new agent. Then from an old host to a new one, and back.
            for to in ("host-0", "host-1", "host-2"):
                cluster.run("migrate", "web", "--to", to, *PATIENT)
            upgrade_host(cluster, "host-2")
            cluster.run("migrate", "web", "--to", "host-1", *PATIENT)
        finally:
            stop.set()
        last = talk.result()
        assert (guest.stat().boot, guest.ask("audit")) == (boot, "ok 0 0 0")

        cluster.run("vm", "restart", "web")
        assert guest.ask("read 1") == f"ok {last}" and guest.stat().boot != boot


@from_each_release
def test_the_old_programs_backup_is_restored_while_the_guests_run(old, tmp_path, release):
    site = old.site
    with command_line_of(programs_of(release)):
        site.run("cluster", "backup", tmp_path / "backup")
        listed = site.listing()
        [method] = site.json("host", "show", "host-0")["power"]["methods"]
    processes = site.vm_processes()
    upgrade_control_plane(site)
    for host in HOSTS:
        upgrade_host(site, host)
    restore(site, tmp_path / "backup")
    # No process speaks for a stopped guest, which may have been started since the backup.
    etag = site.await_state("vm", "stopped", "MISSING")["etag"]
    recover = ("vm", "recover", "stopped", "--etag", etag, "--timeout", "2m")
    # This is always refused, but for that reason only once every host has said which VMs it runs.
    eventually(lambda: "no journal" in site.run(*recover, "--earlier-journal", status=4).stderr, "the hosts' reports")
    site.run(*recover)

    eventually(lambda: site.listing() == listed, "every VM to be listed as it was")
    assert_no_guest_has_restarted(old)
    assert site.vm_processes() == processes
    assert site.json("host", "show", "host-0")["power"]["methods"][0]["devices"] == method["devices"]
    assert_disks_keep_their_owners(site)
    site.give("host-0", site.outlet("host-0"))
    site.run("fencing", "set", "--max-cuts", 5)
    assert_every_write_outlives_a_cut_of_host_0(old)


@needs_release(TOO_OLD)
@pytest.mark.parametrize("release", [TOO_OLD])
@pytest.mark.parametrize("from_backup", [False, True], ids=["disks", "backup"])
def test_what_a_release_that_is_too_old_to_run_has_stored_opens_whole(old, tmp_path, from_backup):
    site = old.site
    with command_line_of(programs_of(TOO_OLD)):
        site.run("cluster", "backup", tmp_path / "backup")
        listed = site.listing()
    for program in ("controller-0", *HOSTS, "store-0"):
        site.crash(program)
        install(site, program)
    site.start_only("store-0", "controller-0")
    if from_backup:
        site.run("cluster", "show", "--timeout", "2m")
        restore(site, tmp_path / "backup")
    site.start_only(*HOSTS)
    if from_backup:
        for vm in listed:
            site.await_state("vm", vm, "MISSING")
            eventually(lambda vm=vm: site.run("vm", "recover", vm, status=None).returncode == 0, f"{vm}'s recovery")
        site.give("host-0", site.outlet("host-0"))
        site.run("fencing", "set", "--max-cuts", 5)

    for vm, (state, host) in listed.items():
        assert site.await_state("vm", vm, state)["host"] == host
    site.run("migrate", "moves", "--to", "host-1", *PATIENT)
    assert_disks_keep_their_owners(site)
    assert_every_write_outlives_a_cut_of_host_0(old)


@needs_release(LAST_RELEASE)
@pytest.mark.parametrize("release", [LAST_RELEASE])
def test_vms_of_an_old_agent_leave_it_by_their_last_resorts(old):
    site = old.site
    upgrade_control_plane(site)
    site.run("vm", "set", "moves", "--pause-budget", "1ms", "--when-stuck", "pause", "--longest-pause", "1m")
    site.run("vm", "set", "stays", "of-host-0", "--pause-budget", "1ms", "--when-stuck", "restart")
    drain = site.json("drain", "host-0", "--deadline", "30s")
    assert (drain["vms_paused_long"], drain["vms_restarted"]) == (1, 2)
    assert old.moves.stat().boot == old.boots[old.moves]
    assert (old.stays.ask("read 1"), site.read("of-host-0", 1)) == ("ok 11", 11)
