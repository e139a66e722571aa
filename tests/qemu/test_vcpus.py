"""A guest with several vCPUs."""

import subprocess
from pathlib import Path

from support.cluster import eventually
from support.real_guests import Guest, fill_with_images


def test_a_vcpu_reaches_the_right_device_while_another_changes_the_memory_map(tmp_path, start_cluster):
    images = tmp_path / "images"
    images.mkdir()
    source = Path(__file__).with_name("remapping_guest.s")
    subprocess.run(["as", "--32", source, "-o", tmp_path / "guest.o"], check=True)
    subprocess.run(["objcopy", "-O", "binary", tmp_path / "guest.o", images / "remapping"], check=True)
    cluster = start_cluster("--images", fill_with_images(images), "--hosts", 1)
    cluster.run("vm", "create", "two", "--kernel", "remapping", "--vcpus", 2, "--memory", "32MiB")
    guest = Guest.existing(cluster, "two")
    log, qemus = guest.console_log(), guest.qemu_pids()
    eventually(lambda: log.exists() and log.read_bytes().count(b".") >= 20, "20,000 changes of the map")
    assert b"X" not in log.read_bytes() and guest.qemu_pids() == qemus
