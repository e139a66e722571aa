"""A NIC keeps its VLANs and its queues wherever its guest goes. tests/lab has Linux's VLANs, and vhost."""

import contextlib
import json
import re
import socket
import subprocess

import pytest
from support.bridges import client_on, shell
from support.cluster import PATIENCE_S, SMALL, Cluster, eventually
from support.open_vswitch import add_bridge, open_vswitch, vsctl
from support.real_guests import PATIENT, Guest, fill_with_images, own_network
from support.releases import LAST_RELEASE, needs_release, programs_of
from support.upgrade import command_line_of, upgrade_control_plane, upgrade_host

ADDRESS = "198.51.100.2"
MAC = "02:00:00:00:00:ab"


@pytest.fixture
def cluster(tmp_path):
    """br0 is Linux's, and filters no VLANs."""
    flags = ("--images", fill_with_images(tmp_path), "--bridge", "br0")
    with own_network("br0", "192.0.2.1/24"), Cluster(*flags) as cluster:
        yield cluster


@pytest.fixture
def switched(tmp_path):
    flags = ("--images", fill_with_images(tmp_path), "--bridge", "ovs0")
    with own_network("br0", "192.0.2.1/24"), open_vswitch() as database:
        add_bridge("ovs0")
        with Cluster(*flags) as cluster:
            cluster.database = database
            yield cluster


@contextlib.contextmanager
def clients_in(*vlans):
    """All have addresses of one subnet. Yields a function that says in which VLANs the guest answers."""
    with contextlib.ExitStack() as stack:
        clients = {n: stack.enter_context(client_on(None, f"198.51.100.{n}/24", f"in{n}")) for n in vlans}
        for vlan in vlans:
            vsctl(f"add-port ovs0 in{vlan} tag={vlan}")
        yield lambda: [vlan for vlan, reaches in clients.items() if reaches(ADDRESS)]


def ports():
    return re.findall(r"baton\w+", vsctl("list-ports ovs0"))


def refusal_of(cluster, nic, *flags, status):
    return cluster.run("vm", "create", "web", "--kernel", "kernel", "--nic", nic, *flags, status=status).stderr


def test_a_guest_is_in_its_vlan_alone_after_a_move_a_restart_and_a_change(switched):
    guest = Guest(switched, "web", "--nic", "ovs0,vlan=10,queues=2", settings=f"address={ADDRESS}/24")
    with clients_in(10, 20) as answers_in:
        guest.stat()
        assert "(VLAN 10, 2 queues)" in switched.run("vm", "show", "web").stdout
        switched.run("drain", "host-0", "--dry-run", *PATIENT)
        switched.run("migrate", "web", *PATIENT)
        assert eventually(answers_in, "the guest to answer") == [10]
        switched.run("vm", "restart", "web", "--elsewhere")
        guest.stat()
        assert eventually(answers_in, "the guest to answer") == [10]
        switched.run("vm", "stop", "web", "--force")
        switched.run("vm", "set", "web", "--nic", "ovs0,vlan=20")
        switched.run("vm", "start", "web")
        guest.stat()
        assert eventually(answers_in, "the guest to answer") == [20]
    assert len(ports()) == 1


def test_a_guest_that_arrives_is_announced_in_each_of_its_vlans(switched):
    # It has no address, and so sends nothing itself.
    Guest(switched, "web", "--nic", f"ovs0,mac={MAC},vlan=5,trunk=10+20")
    (first,) = ports()
    switched.run("migrate", "web", *PATIENT)
    (port,) = set(ports()) - {first}
    assert vsctl(f"get port {port} tag trunks vlan_mode").split("\n")[:3] == ["5", "[10, 20]", "native-untagged"]

    def learned():
        table = subprocess.check_output(["ovs-appctl", "fdb/show", "ovs0"], text=True)
        return set(re.findall(rf"^ *{number} +(\d+) +{MAC}", table, re.M))

    number = vsctl(f"get interface {port} ofport").strip()
    eventually(lambda: learned() == {"5", "10", "20"}, "the switch to have learned the guest's place")


def test_a_port_comes_back_in_its_vlan_when_its_bridge_is_made_again(switched):
    Guest(switched, "web", "--nic", "ovs0,vlan=10")
    vsctl("del-br ovs0")
    eventually(lambda: "Open vSwitch does not have tap" in switched.run("vm", "show", "web").stdout, "the loss")
    add_bridge("ovs0")
    eventually(lambda: "no network" not in switched.run("vm", "show", "web").stdout, "the port to be back")
    (port,) = ports()
    assert vsctl(f"get port {port} tag").strip() == "10"


def test_a_guest_stays_where_it_is_while_the_switch_cannot_be_told_of_its_next_port(switched):
    guest = Guest(switched, "web", "--nic", "ovs0,vlan=10")
    boot = guest.stat().boot
    switched.database.kill()
    switched.run("migrate", "web", "--to", "host-1", "--no-wait", *PATIENT)
    why = "Open vSwitch did not take the tap"
    eventually(lambda: why in " ".join(switched.run("migration", "show", "web").stdout.split()), "the reason")
    assert (guest.shown()["host"], guest.stat().boot) == ("host-0", boot)


def test_connections_on_every_queue_outlast_moves(cluster):
    flags = ("--nic", "br0,queues=4", "--vcpus", "4", "--compare-memory")
    guest = Guest(cluster, "web", *flags, settings="address=192.0.2.2/24")
    guest.stat()
    assert shell(guest, "ls /sys/class/net/eth0/queues | grep -c rx") == "4"
    with contextlib.ExitStack() as stack:
        links = [stack.enter_context(socket.create_connection(("192.0.2.2", 7), PATIENCE_S)) for _ in range(16)]
        for host in ("host-1", "host-2"):
            cluster.run("migrate", "web", "--to", host, *PATIENT)
            for link in links:
                link.sendall(b"ping\n")
                assert link.recv(100) == b"ok\n"
    taps = json.loads(subprocess.check_output("ip -details -json link show master br0".split()))
    assert taps[-1]["linkinfo"]["info_data"]["numqueues"] == 4


def test_a_guest_with_a_vlan_is_not_placed_on_a_bridge_that_would_not_keep_it_there(cluster):
    assert "offers backend qemu and VLAN filtering on bridge br0" in refusal_of(cluster, "br0,vlan=10", status=4)


def test_settings_that_make_no_sense_are_refused(cluster):
    for nic, why in {
        "br0,vlan=0": "not a number above 0",
        "br0,vlan=ten": "not a number above 0",
        "br0,vlan=4095": "there is no VLAN 4095",
        "br0,vlan=1,vlan=2": "vlan is given twice",
        "br0,vlan=7,trunk=6+7": "VLAN 7 is given twice",
        "br0,trunk=": "not a number above 0",
        "br0,queues=33": "32 queues at most",
        "br0,tag=10": "is none of",
    }.items():
        assert why in refusal_of(cluster, nic, status=2)


@needs_release(LAST_RELEASE)
def test_the_last_release_never_gets_a_guest_whose_vlan_it_would_overlook(tmp_path):
    flags = ("--images", fill_with_images(tmp_path), "--bridge", "ovs0", "--hosts", 2)
    with own_network("br0", "192.0.2.1/24"), open_vswitch(), contextlib.ExitStack() as stack:
        add_bridge("ovs0")
        with command_line_of(programs_of(LAST_RELEASE)):
            cluster = stack.enter_context(Cluster(*flags))
            cluster.run("vm", "create", "other", "--on", "host-0", *SMALL)
        refusal_of(cluster, "ovs0,vlan=10", status=2)
        upgrade_control_plane(cluster)
        assert "nic:vlans" in refusal_of(cluster, "ovs0,vlan=10", status=4)
        upgrade_host(cluster, "host-0")
        Guest(cluster, "web", "--nic", "ovs0,vlan=10").stat()
        assert "nic:vlans" in cluster.run("drain", "host-0", "--dry-run", status=1).stdout
        done = cluster.run("migrate", "web", "--to", "host-1", status=None)
        assert done.returncode != 0 and "nic:vlans" in done.stdout + done.stderr
        assert "could not start again" in cluster.run("vm", "restart", "web", "--elsewhere", status=4).stderr
        assert cluster.host_of("web") == "host-0"
