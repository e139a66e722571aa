"""An order to stop or restart a real guest ends only the run that it was given for."""

import pytest
from support.certificates import issue
from support.cluster import SMALL, eventually
from support.real_guests import Guest, fill_with_images, qemu_img
from support.store import await_position_on_disk, copy_store, latest_restore, restore, roll_store_back, stop


@pytest.fixture(scope="module")
def images(tmp_path_factory):
    return fill_with_images(tmp_path_factory.mktemp("images"))


@pytest.fixture
def cluster(images, start_cluster):
    return start_cluster("--images", images)


def stopped_guest(cluster, name):
    guest = Guest(cluster, name)
    cluster.run("vm", "stop", name, "--force")
    return guest


def assert_runs_on(guest, boot):
    """Its host has acted on the record by the time that it has migrated the guest."""
    guest.cluster.await_state("vm", guest.name, "RUNNING")
    guest.cluster.run("migrate", guest.name, "--pause-budget", "20s", "--deadline", "10m")
    assert guest.shown()["state"] == "RUNNING" and guest.stat().boot == boot


def rename(cluster, host, name):
    stop(cluster, host)
    cluster.set_flag(host, "--name", name)
    cluster.set_flag(host, "--certs", str(issue(cluster.dir / "certs", "host", name)))
    (cluster.dir / name).symlink_to(host)
    cluster.start_only(host)
    cluster.await_state("host", host, "UNREACHABLE")
    eventually(lambda: cluster.run("host", "show", name, status=None).returncode == 0, "the new name to join")


def test_a_rollback_to_when_a_guest_was_stopped_leaves_it_running(cluster):
    guest = stopped_guest(cluster, "db")
    copy_store(cluster)
    cluster.run("vm", "start", "db")
    boot = guest.stat().boot
    await_position_on_disk(cluster, "host-0")
    roll_store_back(cluster)
    cluster.run("up")
    eventually(lambda: latest_restore(cluster), "the rollback to be noticed")

    etag = cluster.await_state("vm", "db", "RUNNING")["etag"]
    assert "no journal" in cluster.run("vm", "recover", "db", "--earlier-journal", "--etag", etag, status=4).stderr
    assert_runs_on(guest, boot)


def test_a_recovery_boots_the_guest_that_died_and_not_those_that_were_stopped(cluster):
    stopped_guest(cluster, "before")
    since, died = Guest(cluster, "since"), Guest(cluster, "died")
    cluster.run("cluster", "backup", cluster.dir / "backup")
    cluster.run("vm", "stop", "since", "--force")
    cluster.crash("host-0")
    restore(cluster, cluster.dir / "backup")
    cluster.start_only("host-0")
    eventually(lambda: {state for state, _ in cluster.listing().values()} == {"MISSING"}, "host-0 to report")

    cluster.run("vm", "recover", "--all", "--timeout", "2m")
    for name, state in (("died", "RUNNING"), ("before", "STOPPED"), ("since", "STOPPED")):
        assert cluster.await_state("vm", name, "RUNNING", "STOPPED")["state"] == state
    cluster.run("vm", "start", "since")
    assert since.qemu_pids() and died.qemu_pids()


def test_a_recovery_boots_a_guest_that_was_started_since_the_backup(cluster):
    stopped_guest(cluster, "db")
    cluster.run("cluster", "backup", cluster.dir / "backup")
    cluster.run("vm", "start", "db")
    cluster.crash("host-0")
    restore(cluster, cluster.dir / "backup")
    cluster.start_only("host-0")
    cluster.await_state("vm", "db", "MISSING")

    cluster.run("vm", "recover", "db", "--timeout", "2m")
    assert cluster.await_state("vm", "db", "RUNNING", "STOPPED")["state"] == "RUNNING"


def test_a_host_with_a_running_guest_and_a_stopped_one_is_renamed_without_a_fence(cluster):
    archive = stopped_guest(cluster, "archive")
    guest = Guest(cluster, "db")
    boot = guest.stat().boot
    rename(cluster, "host-0", "renamed")
    eventually(lambda: cluster.run("vm", "adopt", "db", "--on", "renamed", status=None).returncode == 0, "the adoption")

    assert cluster.json("migrate", "archive", "--to", "renamed")["state"] == "RELOCATED"
    assert_runs_on(guest, boot)
    cluster.run("host", "remove", "host-0")
    assert not archive.qemu_pids()
    cluster.run("vm", "start", "archive")


def test_a_guest_that_is_shutting_down_is_not_restarted(cluster):
    guest = Guest(cluster, "db", settings="acpi=off")
    boot = guest.stat().boot
    cluster.run("vm", "stop", "db", "--no-wait")
    assert "shutting down" in cluster.run("vm", "restart", "db", "--no-wait", status=4).stderr
    assert guest.stat().boot == boot


def test_a_guest_whose_disk_has_been_renamed_is_not_restarted(cluster, images):
    qemu_img("create", images / "data.raw", "8M")
    guest = Guest(cluster, "db", "--disk", "data.raw")
    processes = guest.qemu_pids()
    renamed = (images / "data.raw").rename(images / "old.raw")
    for flags in ((), ("--elsewhere",)):
        assert "data.raw is missing" in cluster.run("vm", "restart", "db", "--no-wait", *flags, status=4).stderr
    assert guest.qemu_pids() == processes
    renamed.rename(images / "data.raw")
    cluster.run("vm", "restart", "db", "--elsewhere")


def test_a_repeated_stop_or_start_changes_nothing_and_answers_at_once(cluster):
    guest = Guest(cluster, "db")
    first_stop = ("vm", "stop", "db", "--force", "--idempotency-key", "stop")
    first_start = ("vm", "start", "db", "--idempotency-key", "start")
    cluster.run(*first_stop)
    cluster.run(*first_start)
    processes = guest.qemu_pids()
    assert cluster.json(*first_stop)[0]["state"] == "RUNNING" and guest.qemu_pids() == processes

    cluster.run("vm", "stop", "db", "--force")
    assert "its state is stopped" in cluster.run(*first_start, status=1).stderr
    cluster.run("vm", "delete", "db")
    for repeat in (first_stop, first_start):
        assert cluster.json(*repeat, "--no-wait")[0]["state"] == "DELETING"


def test_a_stopped_guest_leaves_the_last_slot_to_a_vm_whose_host_is_fenced_later(images, start_cluster):
    cluster = start_cluster("--images", images, "--hosts", 7, "--slots", 1)
    stopped_guest(cluster, "archive")
    for host in (1, 2, 3, 4, 6):
        cluster.run("vm", "create", f"web-{host}", "--on", f"host-{host}", *SMALL)
    for host in ("host-0", "host-6"):
        cluster.crash(host)
    for host in ("host-0", "host-6"):
        cluster.await_state("host", host, "UNREACHABLE")
    for host in ("host-0", "host-6"):
        cluster.fence(host)
    eventually(lambda: cluster.listing()["web-6"] == ("RUNNING", "host-5"), "the VM to get the slot")

    cluster.run("vm", "delete", "web-1")
    eventually(lambda: cluster.listing()["archive"] == ("STOPPED", "host-1"), "the guest to get the next")


def test_a_stopped_guest_is_moved_aside_for_a_vm_that_is_down(images, start_cluster):
    cluster = start_cluster("--images", images)
    for host, memory in (("host-0", "200MiB"), ("host-1", "130MiB")):
        cluster.restart(host, "--memory", memory)
    stopped_guest(cluster, "archive")
    cluster.run("vm", "create", "large", "--on", "host-2", "--memory", "160MiB")
    cluster.crash("host-2")
    cluster.fence("host-2")
    eventually(lambda: cluster.listing()["large"] == ("RUNNING", "host-0"), "room to be made")
    assert cluster.listing()["archive"] == ("STOPPED", "host-1")
