"""One host's mount of the guests' storage fails, while those of the others are sound."""

import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import SMALL, eventually
from support.store import mounted

# Well over the 20 s for which a host waits for its storage.
SOON_S = 40


@contextlib.contextmanager
def hung(folder):
    """A FUSE filesystem whose server never answers."""
    if os.geteuid() != 0 or not os.path.exists("/dev/fuse"):
        pytest.skip("mounting needs root and FUSE")
    with open("/dev/fuse", "r+b", buffering=0) as server:
        options = f"fd={server.fileno()},rootmode=40000,user_id=0,group_id=0"
        subprocess.run(
            ["mount", "-ic", "-t", "fuse", "-o", options, "hung", folder], pass_fds=[server.fileno()], check=True
        )
        try:
            yield
        finally:
            server.close()
            subprocess.run(["umount", "--lazy", folder], check=True)


@pytest.fixture
def fail_mount(cluster, tmp_path):
    """Gives host-1 a path of its own to the storage. Returns a context in which that has the given fault."""
    storage, path, faulty = cluster.dir / "storage", tmp_path / "mount", tmp_path / "faulty"

    def lead_to(folder):
        (tmp_path / "link").symlink_to(folder)
        (tmp_path / "link").replace(path)

    @contextlib.contextmanager
    def fail(fault):
        faults = {
            "unmounted": contextlib.nullcontext(),
            "read-only": mounted(faulty, "-o", "bind,ro", storage),
            "hung": hung(faulty),
        }
        with faults[fault]:
            lead_to(faulty)
            try:
                yield
            finally:
                lead_to(storage)

    faulty.mkdir()
    lead_to(storage)
    cluster.set_flag("host-1", "--storage-dir", str(path))
    cluster.restart("host-1")
    run = cluster.json("host", "show", "host-1")["run"]
    eventually(
        lambda: any(run in file.read_text() for file in storage.glob("hosts/host-1/[0-9]*")), "its run's listing"
    )
    return fail


any_fault = pytest.mark.parametrize("fault", ["unmounted", "read-only", "hung"])


def create(cluster, vm, host, *flags):
    cluster.run("vm", "create", vm, "--on", host, *SMALL, *flags)
    cluster.run("vm", "write", vm, 1, 111)


def leave_host_1_the_emptiest(cluster):
    create(cluster, "db", "host-0")
    create(cluster, "other", "host-2")


def assert_db_works_on(cluster, host):
    eventually(lambda: cluster.listing()["db"] == ("RUNNING", host), f"db to run on {host}", SOON_S)
    assert cluster.ask_guest(host, "db", "write 2 222") == "ok"
    assert cluster.read("db", 1) == 111
    assert not any("claim_refused" in log.read_text() for log in cluster.dir.glob("host-*/log"))


def await_reason(cluster):
    eventually(lambda: "shared storage" in cluster.json("vm", "show", "db")["waiting_for"], "the reason", SOON_S)


@any_fault
def test_a_drain_goes_around_that_host(cluster, fail_mount, fault):
    leave_host_1_the_emptiest(cluster)
    with fail_mount(fault):
        cluster.run("drain", "host-0", "--no-wait")
        assert_db_works_on(cluster, "host-2")
        cluster.run("host", "safe-to-reboot", "host-0", "--wait", "1m")
        assert "shared storage" in cluster.run("host", "show", "host-1").stdout


@any_fault
def test_a_vm_does_not_switch_over_to_a_host_whose_mount_failed_during_precopy(cluster, fail_mount, fault):
    create(cluster, "db", "host-0", "--devices", "1", "--load", "4s")
    create(cluster, "other", "host-2", "--devices", "1")
    cluster.run("drain", "host-0", "--no-wait")
    eventually(lambda: '"phase":"precopy"' in (cluster.dir / "host-1/log").read_text(), "precopy to host-1")
    with fail_mount(fault):
        assert_db_works_on(cluster, "host-2")
        cluster.run("host", "safe-to-reboot", "host-0", "--wait", "1m")


@any_fault
def test_a_fenced_hosts_vm_does_not_stay_down_on_that_host(cluster, fail_mount, fault):
    leave_host_1_the_emptiest(cluster)
    with fail_mount(fault):
        cluster.crash("host-0")
        cluster.fence("host-0")
        assert_db_works_on(cluster, "host-2")
        assert "shared storage" in cluster.run("host", "show", "host-1").stdout


@any_fault
def test_a_drain_of_that_host_says_why_it_waits_and_ends_once_the_mount_is_mended(cluster, fail_mount, fault):
    create(cluster, "db", "host-1")
    # Or an attempt that a busy machine spoils would be followed by one to this host.
    cluster.run("host", "cordon", "host-2", "--reason", "not a destination")
    with fail_mount(fault):
        cluster.run("drain", "host-1", "--no-wait")
        await_reason(cluster)
        cluster.run("host", "safe-to-reboot", "host-1", status=1)
        assert '"running"' in cluster.ask_guest("host-1", "db", "stat")
        assert cluster.ask_guest("host-1", "db", "write 3 333", within_s=1) is None
    assert_db_works_on(cluster, "host-0")
    assert cluster.read("db", 3) == 333
    cluster.run("host", "safe-to-reboot", "host-1", "--wait", "1m")
    assert "shared storage" not in cluster.run("host", "show", "host-0").stdout


@any_fault
def test_a_write_is_confirmed_only_once_the_mount_is_mended(cluster, fail_mount, fault):
    create(cluster, "db", "host-1")
    with ThreadPoolExecutor(1) as client:
        with fail_mount(fault):
            answer = client.submit(cluster.ask_guest, "host-1", "db", "write 1 222", 2 * SOON_S)
            await_reason(cluster)
            assert not answer.done()
        assert answer.result() == "ok"
    eventually(lambda: not cluster.json("vm", "show", "db").get("waiting_for"), "the reason to go", SOON_S)


@any_fault
def test_a_vm_stays_with_a_host_that_has_rebooted_and_cannot_say_so(cluster, fail_mount, fault):
    create(cluster, "db", "host-1")
    with fail_mount(fault):
        cluster.crash("host-1")
        cluster.start_only("host-1")
        await_reason(cluster)
        time.sleep(1)
    assert_db_works_on(cluster, "host-1")


def test_a_vm_that_dies_on_a_cordoned_host_is_not_given_away_before_its_end_is_written(cluster, fail_mount):
    create(cluster, "db", "host-1")
    cluster.run("host", "cordon", "host-1", "--reason", "repair")
    with fail_mount("unmounted"):
        os.kill(int((cluster.dir / "host-1/run/db/lock").read_text()), signal.SIGKILL)
        eventually(lambda: cluster.listing()["db"][0] != "RUNNING", "db to be listed as down", SOON_S)
        time.sleep(1)
    assert_db_works_on(cluster, cluster.await_state("vm", "db", "RUNNING")["host"])


@pytest.mark.parametrize("fault", ["unmounted", "hung"])
def test_a_deletion_that_waits_for_the_storage_says_so(cluster, fail_mount, fault):
    create(cluster, "db", "host-1")
    with fail_mount(fault):
        cluster.crash("host-1")
        cluster.run("vm", "delete", "db", "--no-wait")
        cluster.start_only("host-1")
        await_reason(cluster)
    eventually(lambda: not cluster.listing(), "the deletion", SOON_S)


def test_a_mount_that_hangs_for_good_can_be_replaced_under_a_running_agent(cluster, fail_mount, tmp_path):
    create(cluster, "db", "host-1")
    with fail_mount("hung"):
        os.kill(int((cluster.dir / "host-1/run/db/lock").read_text()), signal.SIGKILL)
        await_reason(cluster)
        (tmp_path / "link").symlink_to(cluster.dir / "storage")
        (tmp_path / "link").replace(tmp_path / "mount")
        eventually(lambda: cluster.ask_guest("host-1", "db", "write 2 222") == "ok", "db to run again", 2 * SOON_S)
