"""The kernel really does to links and disks what a workload asks for."""

import json
import os
import socket
import struct
import threading
import time

import pytest

from support.workloads import needs_root
from workload.load import from_document
from workload.machine import disk, sandbox, tenants
from workload.machine.network import FRAME_BYTES, Fabric
from workload.plan import Plan, bytes_per_s

pytestmark = pytest.mark.timed


@pytest.fixture
def isolated(tmp_path):
    """Calls a function in namespaces of its own, and returns its result."""

    def call(function):
        def work(scratch):
            (tmp_path / "result").write_text(json.dumps(function(scratch)))
            return 0

        if (child := os.fork()) == 0:
            try:
                os._exit(sandbox.run(work, isolated=True))
            finally:
                os._exit(1)
        if (status := os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])) == 2:
            pytest.skip("this machine does not allow namespaces or loop devices")
        assert status == 0
        return json.loads((tmp_path / "result").read_text())

    return call


def fabric(link_mbit, **network):
    hosts = [{"group": group, "count": 2, "link_mbit": link_mbit} for group in "ab"]
    return Fabric(Plan(from_document({"name": "links", "hosts": hosts, "network": network})))


def segments_delivered(sender):
    """Linux's tcpi_delivered. What the receiver reads would not do: all that waited behind a loss comes at once."""
    return struct.unpack_from("I", sender.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256), 192)[0]


def mbit(network, *pairs, seconds=1.5, after=0.5):
    """What TCP streams between those hosts carry together, headers included, once they have got going."""
    measured = threading.Event()

    def send(sender):
        with sender:
            while not measured.is_set():
                sender.sendall(bytes(1 << 16))

    def receive(receiver):
        while receiver.recv(1 << 20):
            pass

    senders, threads = [], []
    for source, destination in pairs:
        with network.entered(destination):
            listener = socket.create_server((network.address(destination), 0))
        with network.entered(source):
            senders.append(socket.create_connection(listener.getsockname()))
        threads += [
            threading.Thread(target=send, args=[senders[-1]]),
            threading.Thread(target=receive, args=[listener.accept()[0]]),
        ]
    for thread in threads:
        thread.start()
    time.sleep(after)
    began, before = time.monotonic(), sum(map(segments_delivered, senders))
    time.sleep(seconds)
    rate = (sum(map(segments_delivered, senders)) - before) * FRAME_BYTES / (time.monotonic() - began)
    measured.set()
    for thread in threads:
        thread.join()
    return rate / bytes_per_s(1)


def reaches(network, source, destination):
    with network.entered(destination):
        receiver = socket.socket(type=socket.SOCK_DGRAM)
    with network.entered(source):
        sender = socket.socket(type=socket.SOCK_DGRAM)
    receiver.bind((network.address(destination), 0))
    receiver.settimeout(0.3)
    sender.sendto(b"x", receiver.getsockname())
    try:
        return receiver.recv(1) == b"x"
    except TimeoutError:
        return False


def about(rate):
    """A busy machine can fall short of a cap, but must never pass it."""
    return pytest.approx(0.88 * rate, abs=0.2 * rate)


@needs_root
def test_a_link_is_capped_each_way(isolated):
    def measure(_):
        network = fabric(50)
        return mbit(network, ("a-0", "b-0"), ("a-0", "b-1")), mbit(network, ("a-0", "b-0"), ("a-1", "b-0"))

    assert isolated(measure) == [about(50), about(50)]


@needs_root
def test_a_rack_shares_its_uplink_but_not_for_traffic_inside_it(isolated):
    def measure(_):
        network = fabric(80, rack_uplink_mbit=40)
        return mbit(network, ("a-0", "b-0"), ("a-1", "b-1")), mbit(network, ("a-0", "a-1"))

    assert isolated(measure) == [about(40), about(80)]


@needs_root
def test_tenants_use_their_share_of_an_uplink_both_ways(isolated):
    def measure(_):
        network = fabric(0, rack_uplink_mbit=100, tenant_share=0.3)
        senders = tenants.start(network, 0.3)

        def counters():
            line = next(line for line in open("/proc/self/net/dev") if f"{network.racks[1].port}:" in line)
            return [int(line.partition(":")[2].split()[column]) for column in (0, 8)]

        while not all(count > 100_000 for count in counters()):
            assert all(sender.poll() is None for sender in senders)
            time.sleep(0.05)
        before, began = counters(), time.monotonic()
        time.sleep(1)
        return [(new - old) / (time.monotonic() - began) / bytes_per_s(1) for old, new in zip(before, counters())]

    assert isolated(measure) == [about(30), about(30)]


@needs_root
def test_overlapping_slowdowns_heal_one_at_a_time(isolated):
    def measure(_):
        network = fabric(80)
        heal_slower, heal_slow = network.slow("a-0", 10), network.slow("a-0", 30)
        rates = []
        for heal in (lambda: None, heal_slower, heal_slow):
            heal()
            rates.append(mbit(network, ("a-0", "b-0")))
        return rates

    assert isolated(measure) == [about(10), about(30), about(80)]


@needs_root
def test_a_link_that_is_slowed_while_its_queue_is_full_goes_on_at_the_new_rate(isolated):
    def measure(_):
        network = fabric(400)

        def slow_for_a_while():
            heal = network.slow("b-0", 15)
            time.sleep(4)
            heal()

        threading.Timer(0.3, slow_for_a_while).start()
        return mbit(network, ("a-0", "b-0"), ("a-1", "b-0"), after=2.5)

    assert isolated(measure) == about(15)


@needs_root
def test_cuts_drop_only_what_they_name_and_heal_one_at_a_time(isolated):
    def probe(_):
        network = fabric(0)
        heal_replies = network.drop("a-0", coming_from=["b-0"])
        heal_all = network.drop("a-0", towards=None, coming_from=None)
        seen = []
        for heal in (lambda: None, heal_all, heal_replies):
            heal()
            seen.append([reaches(network, *pair) for pair in (("a-0", "b-0"), ("b-0", "a-0"), ("a-1", "a-0"))])
        return seen

    assert isolated(probe) == [[False, False, False], [True, False, True], [True, True, True]]


@needs_root
def test_a_power_loss_drops_only_what_was_not_synced(isolated):
    def lose_power(scratch):
        loop = disk.LoopDisk(scratch.disk / "host", 1 << 28)
        with open(loop.data / "file", "wb", buffering=0) as file:
            file.write(b"synced")
            os.fsync(file.fileno())
            file.write(b", and not")
        loop.cut_power()
        loop.restore_power()
        return (loop.data / "file").read_text()

    assert isolated(lose_power) == "synced"


def test_a_disk_can_be_put_back_as_it_was(tmp_path):
    host = disk.Disk(tmp_path / "host")
    (host.data / "vm").mkdir()
    (host.data / "vm/same").write_bytes(b"same")
    with open(host.data / "sparse", "wb") as file:
        file.seek(1 << 20)
        file.write(b"old")
    disk.snapshot(host.data, tmp_path / "first")
    disk.snapshot(host.data, tmp_path / "second", previous=tmp_path / "first")
    (host.data / "sparse").write_bytes(b"new")
    (host.data / "later").write_bytes(b"later")
    host.replace_contents(tmp_path / "second")
    found = {str(path.relative_to(host.data)): path.read_bytes() for path in host.data.rglob("*") if path.is_file()}
    assert found == {"vm/same": b"same", "sparse": bytes(1 << 20) + b"old"}
