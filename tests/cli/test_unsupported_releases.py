"""An upgrade that skips 0.3.0, or its step of moving each VM, is refused by name and stops nothing."""

import os
import shutil
import signal
import subprocess

import pytest
from support.cluster import PATIENCE_S, PROGRAMS, SMALL, eventually
from support.real_guests import Guest, fill_with_images
from support.releases import LAST_RELEASE, TOO_OLD, needs_release, programs_of
from support.store import await_log
from support.upgrade import command_line_of, install, upgrade, upgrade_control_plane, upgrade_host
from workload import REPOSITORY

pytestmark = [needs_release(TOO_OLD), needs_release(LAST_RELEASE)]
LAST = programs_of(LAST_RELEASE)


def start_too_old(start_cluster, *flags):
    with command_line_of(programs_of(TOO_OLD)):
        cluster = start_cluster("--hosts", 2, *flags)
        cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
        cluster.run("vm", "write", "db", 1, 11)
    return cluster


def refusal_of_new(cluster, name):
    """Installs this release's program, and returns what it says as it fails to start."""
    install(cluster, name)
    done = subprocess.run(cluster.program(name)["command"], capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode != 0
    return done.stderr


def test_an_agent_adopts_nothing_until_the_older_processes_have_moved_or_restarted(start_cluster, tmp_path):
    cluster = start_too_old(start_cluster, "--images", fill_with_images(tmp_path))
    with command_line_of(programs_of(TOO_OLD)):
        guest = Guest(cluster, "linux")
        boot = guest.stat().boot
    upgrade_control_plane(cluster, LAST)
    upgrade_host(cluster, "host-0", LAST)
    upgrade(cluster, "host-1", LAST, until="attached")
    upgrade_control_plane(cluster)
    cluster.run("vm", "create", "recent", "--on", "host-0", *SMALL)
    processes = cluster.vm_processes()
    run = cluster.json("host", "show", "host-0")["run"]

    refusal = refusal_of_new(cluster, "host-0")
    assert "older than version 0.3.0: db, linux." in refusal and "move or restart" in refusal
    assert cluster.await_state("host", "host-0", "UNREACHABLE")["run"] == run
    assert cluster.vm_processes() == processes and guest.stat().boot == boot

    upgrade_host(cluster, "host-0", LAST)
    cluster.await_state("vm", "db", "RUNNING")
    cluster.run("vm", "restart", "db")
    cluster.run("migrate", "linux", "--to", "host-1", "--pause-budget", "20s", "--deadline", "10m")
    upgrade_host(cluster, "host-0")
    upgrade_host(cluster, "host-1")
    cluster.run("migrate", "linux", "--to", "host-0", "--pause-budget", "20s", "--deadline", "10m")
    assert cluster.read("db", 1) == 11 and guest.stat().boot == boot


def test_an_older_process_that_is_frozen_is_refused_too(start_cluster):
    cluster = start_too_old(start_cluster)
    install(cluster, "host-0")
    [process] = cluster.vm_processes()
    os.kill(process, signal.SIGSTOP)
    assert "older than version 0.3.0: db." in refusal_of_new(cluster, "host-0")
    os.kill(process, signal.SIGCONT)
    assert cluster.ask_guest("host-0", "db", "read 1") == "ok 11"


def test_a_process_of_the_last_release_is_adopted_though_its_agent_died_before_noting_it(start_cluster):
    with command_line_of(LAST):
        cluster = start_cluster()
        cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    (cluster.dir / "host-0/run/db/identity").unlink()
    upgrade_control_plane(cluster)
    upgrade_host(cluster, "host-0")
    cluster.run("vm", "write", "db", 1, 11)


def test_an_older_agent_is_refused_and_its_host_says_why(start_cluster):
    cluster = start_too_old(start_cluster)
    processes = cluster.vm_processes()
    upgrade_control_plane(cluster)
    refusal = eventually(lambda: cluster.json("host", "show", "host-0")["refused_agent"], "the refusal")
    assert "host host-0 is older than version 0.3.0" in refusal and "move or restart" in refusal
    await_log(cluster, "host-0", "older than version 0.3.0")
    cluster.await_state("host", "host-0", "UNREACHABLE")
    assert cluster.vm_processes() == processes

    upgrade_host(cluster, "host-0", LAST)
    cluster.run("vm", "write", "db", 2, 22, "--timeout", "2m")
    assert cluster.read("db", 1) == 11 and cluster.vm_processes() == processes


def test_a_controller_does_not_join_older_ones(start_cluster):
    cluster = start_too_old(start_cluster, "--controller-count", 2)
    processes = cluster.vm_processes()
    assert "controller controller-1 is older than version 0.3.0" in refusal_of_new(cluster, "controller-0")
    with command_line_of(programs_of(TOO_OLD)):
        cluster.run("vm", "write", "db", 2, 22, "--timeout", "2m")
    assert cluster.vm_processes() == processes


def test_an_older_controller_that_starts_later_is_named_and_the_others_go_on(start_cluster):
    cluster = start_cluster("--controller-count", 2)
    upgrade(cluster, "controller-1", programs_of(TOO_OLD), until="serving")
    await_log(cluster, "controller-0", "controller controller-1 is older than version 0.3.0")
    install(cluster, "controller-1")
    cluster.run("vm", "create", "db", *SMALL, "--timeout", "2m")


@pytest.mark.parametrize("installed", [programs_of(TOO_OLD), LAST, PROGRAMS], ids=["0.2.0", "0.3.0", "this release"])
def test_the_package_is_not_installed_over_older_programs_that_run(start_cluster, tmp_path, installed):
    shutil.copytree(installed, tmp_path / "usr/bin")
    with command_line_of(tmp_path / "usr/bin"):
        cluster = start_cluster("--hosts", 1)
        cluster.run("vm", "create", "db", *SMALL)
    # As after an earlier upgrade of the package.
    (tmp_path / "usr/bin/baton-vm").unlink()
    preinst = [REPOSITORY / "packaging/preinst", "upgrade", "0.2.0"]
    done = subprocess.run(preinst, env=os.environ | {"DPKG_ROOT": str(tmp_path)}, capture_output=True, text=True)
    named = {name for name in ("baton-store", "baton-controller", "baton-host", "VM db") if name in done.stderr}
    assert (done.returncode, len(named)) == ((1, 4) if installed == programs_of(TOO_OLD) else (0, 0)), done.stderr
