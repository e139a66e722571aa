"""A dry run reads what an inspection has found, while a restarted agent sends its first heartbeats."""

import pytest
from support.real_guests import PATIENT, Guest, fill_with_images, qemu_img


@pytest.mark.timed
def test_it_fails_for_a_missing_image_just_after_the_agent_and_the_controller_have_restarted(tmp_path, start_cluster):
    image = fill_with_images(tmp_path) / "db.qcow2"
    qemu_img("create", "-f", "qcow2", image, "8M")
    cluster = start_cluster("--images", tmp_path, "--hosts", 3)
    Guest(cluster, "db", "--disk", image.name)
    image.rename(tmp_path / "moved.qcow2")
    dry_run = ("drain", "host-0", "--dry-run", *PATIENT)
    cluster.run(*dry_run, status=1)
    # It is a race.
    for _ in range(10):
        cluster.kill("host-0")
        cluster.kill("controller-0")
        cluster.run("up")
        cluster.run(*dry_run, status=1)
