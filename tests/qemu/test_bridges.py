"""What a guest depends on of its host's network is watched while it runs, and compared before it moves."""

import json
import subprocess

import pytest
from support.bridges import ip
from support.cluster import Cluster, eventually
from support.real_guests import PATIENT, Guest, fill_with_images, own_network


@pytest.fixture
def cluster(tmp_path):
    flags = ("--images", fill_with_images(tmp_path), "--bridge", "br0")
    with own_network("br0", "192.0.2.1/24"), Cluster(*flags) as cluster:
        yield cluster


def test_a_hosts_levels_follow_its_bridge(cluster):
    def mtu():
        return cluster.json("host", "show", "host-0")["spec"]["levels"]["mtu:br0"]

    assert mtu() == 1500
    ip("link set br0 mtu 9000")
    eventually(lambda: mtu() == 9000, "the new MTU to be known")
    assert "mtu:br0=9000" in cluster.run("host", "show", "host-0").stdout


def test_a_guest_says_so_while_its_bridge_is_gone(cluster):
    def shown():
        return cluster.run("vm", "show", "web").stdout

    Guest(cluster, "web", "--nic", "br0")
    ip("link delete br0")
    eventually(lambda: "its guest has no network: there is no bridge br0" in shown(), "the loss to be reported")
    ip("link add br0 up type bridge")
    eventually(lambda: "no network" not in shown(), "the guest to be on the new bridge")
    cluster.run("migrate", "web", *PATIENT)


def test_a_guest_says_so_once_its_tap_is_deleted_and_gets_another_by_moving(cluster):
    def shown():
        return cluster.run("vm", "show", "web").stdout

    Guest(cluster, "web", "--nic", "br0")
    (tap,) = json.loads(subprocess.check_output("ip -json link show master br0".split()))
    ip(f"link delete {tap['ifname']}")
    eventually(lambda: f"tap {tap['ifname']} has been deleted" in shown(), "the loss to be reported")
    cluster.run("migrate", "web", *PATIENT)
    eventually(lambda: "no network" not in shown(), "the note to go")


def test_a_new_guest_has_no_offload_that_follows_the_kernel_on_any_host(cluster):
    def nics():
        commands = cluster.processes()
        return [word for pid in guest.qemu_pids() for word in commands.get(pid, []) if "virtio-net-pci" in word]

    guest = Guest(cluster, "web", "--nic", "br0")
    (first,) = nics()
    assert "host_uso=off,guest_uso4=off,guest_uso6=off" in first
    cluster.run("migrate", "web", *PATIENT)
    assert set(nics()) == {first}
