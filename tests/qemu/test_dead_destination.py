"""A real guest's destination falls silent in the handover, and nobody fences it."""

from support.cluster import eventually
from support.real_guests import Guest, fill_with_images, give_test_points, held


def test_the_guest_resumes_on_its_source_and_the_destination_drops_its_copy_as_it_wakes(tmp_path, start_cluster):
    cluster = start_cluster("--images", fill_with_images(tmp_path))
    give_test_points(cluster, "host-1")
    guest = Guest(cluster, "db")
    guest.stat()
    processes = guest.qemu_pids()
    # A test point lets its agent go on after 5 s.
    with held(cluster, "db", "host-1", "host-1", "handover") as migration, cluster.paused("host-1"):
        cluster.await_state("vm", "db", "IN_DOUBT")
        assert cluster.await_state("vm", "db", "RUNNING", "MIGRATING")["host"] == "host-0"
        guest.stat()
        cluster.run("migration", "cancel", migration, "--no-wait")
        (cluster.dir / "points/host-1-handover").unlink(missing_ok=True)
    eventually(lambda: guest.qemu_pids() == processes, "the destination to drop its copy")
    assert cluster.await_state("vm", "db", "RUNNING")["host"] == "host-0"
