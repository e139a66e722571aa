"""An operator says that a host is off, when only its agent is."""

import time

import pytest
from support.cluster import eventually
from support.real_guests import Guest, fill_with_images


@pytest.mark.xfail(reason="with no agent, nothing tells the guest of the fence")
def test_a_fenced_hosts_guest_stops_writing_its_disk(tmp_path, start_cluster):
    disk = fill_with_images(tmp_path) / "db.raw"
    disk.write_bytes(bytes(8 << 20))
    cluster = start_cluster("--images", tmp_path)
    Guest(cluster, "db", "--disk", disk.name, settings="disk_load=1").stat()
    cluster.kill("host-0")
    cluster.fence("host-0")
    eventually(lambda: cluster.host_of("db") != "host-0", "the guest to be given to another host")
    time.sleep(3)
    before = disk.read_bytes()
    time.sleep(3)
    has_changed = disk.read_bytes() != before
    assert not has_changed
