"""The kernel really does to links and disks what a workload asks for."""

import contextlib
import json
import os
import socket
import statistics
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import PROGRAMS
from support.workloads import needs_root
from workload import history
from workload.load import from_document
from workload.machine import delay, disk, sandbox, tenant_flows, tenants
from workload.machine.network import FRAME_BYTES, Fabric
from workload.plan import Plan, bytes_per_s

pytestmark = pytest.mark.timed
SO_RCVBUFFORCE = 33


@pytest.fixture
def isolated(tmp_path):
    """Calls a function in namespaces of its own, and returns its result."""

    def call(function):
        result = tmp_path / f"result-{threading.get_ident()}"

        def work(scratch):
            result.write_text(json.dumps(function(scratch)))
            return 0

        if (child := os.fork()) == 0:
            try:
                os._exit(sandbox.run(work, isolated=True))
            finally:
                os._exit(1)
        if (status := os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])) == 2:
            pytest.skip("this machine does not allow namespaces or loop devices")
        assert status == 0
        return json.loads(result.read_text())

    return call


def two_racks(link_mbit, **network):
    hosts = [{"group": group, "count": 2, "link_mbit": link_mbit} for group in "ab"]
    return Plan(from_document({"name": "links", "hosts": hosts, "network": network, "actions": [{"drain": "a"}]}))


def fabric(link_mbit, **network):
    plan = two_racks(link_mbit, **network)
    wired = Fabric(plan)
    delay.start(wired, plan, PROGRAMS)
    return wired


def connect(network, source, destination):
    with network.entered(destination):
        listener = socket.create_server((network.address(destination), 0))
    with network.entered(source):
        return socket.create_connection(listener.getsockname()), listener.accept()[0]


def round_trips_ms(network, source, destination, count=100):
    """Of one byte over TCP, from the shortest to the longest."""
    near, far = connect(network, source, destination)
    times = []
    # Otherwise each wait for a processor would count as part of a round trip.
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    for _ in range(count):
        began = time.monotonic()
        for sender, receiver in ((near, far), (far, near)):
            sender.send(b"x")
            receiver.recv(1)
        times.append((time.monotonic() - began) * 1000)
    return sorted(times)


def datagrams_that_arrive(network, source, destination, count):
    """Sends the numbers up to `count`, one in each, and returns those that arrive, in that order."""
    with network.entered(destination):
        receiver = socket.socket(type=socket.SOCK_DGRAM)
    with network.entered(source):
        sender = socket.socket(type=socket.SOCK_DGRAM)
    receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    receiver.bind((network.address(destination), 0))
    receiver.settimeout(0.5)
    for number in range(count):
        sender.sendto(b"%d" % number, receiver.getsockname())
    arrived = []
    with contextlib.suppress(TimeoutError):
        while True:
            arrived.append(int(receiver.recv(16)))
    return arrived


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
        sender, receiver = connect(network, source, destination)
        senders.append(sender)
        threads += [threading.Thread(target=send, args=[sender]), threading.Thread(target=receive, args=[receiver])]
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
def test_a_burst_waits_in_the_senders_own_interface_but_overflows_a_switchs_short_queue(isolated):
    def arrivals(link_mbit, **network):
        def burst(_):
            wired = fabric(link_mbit, **network)
            # The queue would drain while the sender waited for a processor.
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
            return len(datagrams_that_arrive(wired, "a-0", "b-0", 500))

        return isolated(burst)

    assert arrivals(3, queue_ms=10) == 500
    assert arrivals(0, queue_ms=10, rack_uplink_mbit=3) < 400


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
def test_any_two_nodes_are_one_round_trip_apart(isolated):
    def measure(_):
        network = fabric(0, rtt_ms=10)
        pairs = (("a-0", "a-1"), ("a-0", "b-0"), ("a-0", "controller0"), ("controller0", "store0"))
        return [round_trips_ms(network, *pair, count=30)[0] for pair in pairs]

    trips = isolated(measure)
    assert all(10 <= shortest < 11 for shortest in trips), trips


@needs_root
def test_jitter_adds_up_to_so_much_to_a_round_trip(isolated):
    """A virtual machine's cores can wake late, which lengthens every trip. A steady path beside it shows by how much."""

    def measure(network):
        return isolated(lambda _: round_trips_ms(fabric(0, **network), "a-0", "b-0", count=200))

    with ThreadPoolExecutor() as pool:
        times, steady = pool.map(measure, [dict(rtt_ms=2, jitter_ms=10), dict(rtt_ms=7)])
    assert 2 <= times[0] < 5 and times[-1] > 9
    assert 7 <= statistics.median(steady) < 9.5
    assert statistics.median(times) == pytest.approx(statistics.median(steady), abs=1)


@needs_root
def test_jitter_keeps_packets_in_order_and_loses_none(isolated):
    arrived = isolated(lambda _: datagrams_that_arrive(fabric(0, jitter_ms=10), "a-0", "b-0", 5000))
    assert arrived == list(range(5000))


@needs_root
def test_the_stated_share_of_packets_is_lost_each_way(isolated):
    def measure(_):
        network = fabric(0, loss=0.05)
        return [len(datagrams_that_arrive(network, *pair, 10_000)) for pair in (("a-0", "b-0"), ("b-0", "a-0"))]

    assert isolated(measure) == [pytest.approx(9500, abs=100)] * 2


@needs_root
def test_a_link_with_delay_and_jitter_still_carries_its_rate(isolated):
    assert isolated(lambda _: mbit(fabric(400, rtt_ms=10, jitter_ms=1), ("a-0", "b-0"))) == about(400)


@needs_root
@pytest.mark.parametrize("algorithm", ["cubic", "bbr"])
def test_tenants_flows_fill_the_links_of_drained_hosts_and_record_their_goodput(isolated, algorithm):
    def measure(scratch):
        plan = two_racks(100, tenant_flows=2, tenant_cc=algorithm)
        tenant_flows.start(Fabric(plan), plan, scratch.memory / "history")
        time.sleep(3)
        first, *_, last = history.read(scratch.memory / "history")[5:]
        return (last["received_bytes"] - first["received_bytes"]) / (last["t"] - first["t"]) / bytes_per_s(1)

    assert isolated(measure) == about(200)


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
