"""What an operator is told about a real guest."""

import contextlib

import pytest
from support.cluster import eventually
from support.real_guests import PATIENT, Guest, fill_with_images, give_test_points, held
from support.store import mounted


@pytest.fixture
def cluster(tmp_path, start_cluster):
    return start_cluster("--images", fill_with_images(tmp_path))


def test_a_completed_migration_has_a_pause_before_its_source_has_reported(cluster):
    give_test_points(cluster, "host-1")
    Guest(cluster, "db")
    with contextlib.ExitStack() as stack:
        with held(cluster, "db", "host-1", "host-1", "handover") as migration:
            stack.enter_context(cluster.paused("host-0"))
        assert int(cluster.await_state("migration", migration, "COMPLETED").get("tally", {}).get("pause_us", 0)) > 0


def test_a_migration_says_that_its_destination_cannot_write_to_the_storage(cluster):
    Guest(cluster, "db")
    runs = cluster.dir / "storage/hosts/host-1"
    eventually((runs / "1").exists, "host-1 to list its run")
    with mounted(runs, "--bind", "-o", "ro", runs):
        migration = cluster.json("migrate", "db", "--to", "host-1", "--no-wait", *PATIENT)["name"]
        eventually(lambda: "Read-only" in cluster.run("migration", "show", migration).stdout, "the reason")
    cluster.await_state("migration", migration, "COMPLETED")


def test_a_fence_does_not_promise_to_start_a_guest_that_has_powered_off(cluster):
    Guest(cluster, "db").stat()
    cluster.kill("host-0")
    cluster.run("vm", "console", "db", "--run-dir", cluster.dir / "host-0/run", input="poweroff -f\n", status=None)
    eventually(lambda: list(cluster.dir.glob("storage/vms/db/ended-*")), "the storage to be told")
    cluster.crash("host-0")
    cluster.fence("host-0")
    cluster.await_state("vm", "db", "STOPPED")
    [lost] = [line for line in cluster.run("events").stdout.splitlines() if "is to start" in line]
    assert "unless it had powered itself off" in lost
