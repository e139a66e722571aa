"""Where each node listens and, when a workload caps or breaks links, the namespaces and queues between them.

    node --link-- rack --uplink-- core (the runner's own namespace)

Each is a namespace, and each line a veth pair with one FIFO queue each way. Racks and the core route. Controllers,
store members and the processes of hollow hosts share a rack with no caps. Every interface has the same hardware
address and no ARP, so the only packets are the fleet's own.
"""

import collections
import contextlib
import ipaddress
import itertools
import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from ..plan import bytes_per_s
from .linux import Namespace

CORE_ADDRESS = "10.0.0.1"
# Tenants' packets are sent here from a rack, and dropped once they have crossed its uplink.
CORE_SINK = "10.0.0.2"
FRAME_BYTES = 1514
_INTERFACE = "address 02:00:00:00:00:01 mtu 1500"
# A 64 KiB segmentation-offload packet, counted with the headers of the frames that it stands for.
_LARGEST_PACKET = 72_000
_NODE_DEVICE = "eth0"
# A real host holds its senders back and drops little. A drop in its own interface would stall TCP for 200 ms.
_LEAST_NODE_QUEUE_MS = 100


class Loopback:
    """No caps, cuts or privileges. The address comes from the pid, so runs at the same time cannot collide."""

    def __init__(self):
        self._address = str(ipaddress.ip_address("127.64.0.0") + os.getpid())

    def address(self, node):
        return self._address

    def entered(self, node):
        return contextlib.nullcontext()


@dataclass
class Rack:
    namespace: Namespace
    subnet: ipaddress.IPv4Network
    uplink_mbit: float
    # The uplink's end in the core.
    port: str
    links: list = field(default_factory=list)

    @property
    def sink(self):
        return str(self.subnet[2])


@dataclass
class Link:
    namespace: Namespace
    rack: Rack
    address: str
    mbit: float
    # Its end in the rack.
    port: str
    # By each fault that now slows it.
    slowed_to: list = field(default_factory=list)

    @property
    def mbit_now(self):
        return min(self.slowed_to, default=self.mbit)


class Fabric:
    """Must be made in a network namespace of the runner's own, which becomes the core."""

    def __init__(self, plan):
        self._queue_ms = plan.workload.network.queue_ms
        self._rule_numbers = itertools.count(1)
        # tc reads these as hexadecimal, and numbers from 8001 itself.
        self._handles = itertools.cycle(range(1, 8000))
        self._links = {}
        self.core = Namespace()
        self.racks = []
        self._add_rack(0, [(name, 0) for name in (*plan.controllers, *plan.store_members, *plan.hollow_processes)])
        members = collections.defaultdict(list)
        for host in plan.real_hosts:
            members[host.rack].append((host.name, host.group.link_mbit))
        for nodes in members.values():
            self._add_rack(plan.workload.network.rack_uplink_mbit, nodes)
        self._wire_core()
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self._wire_rack, self.racks))
            list(pool.map(self._wire_node, self._links.values()))

    def address(self, node):
        return self._links[node].address

    def entered(self, node):
        return self._links[node].namespace.entered()

    def namespace_of(self, node: str) -> Namespace:
        return self._links[node].namespace

    def drop(self, node, towards=(), coming_from=()):
        """Silently drops the node's packets to and from those nodes (None is everyone). Returns the undoing."""
        link = self._links[node]
        pairs = [(link.address, other) for other in self._addresses(towards)]
        pairs += [(other, link.address) for other in self._addresses(coming_from)]
        rules = [f"pref {next(self._rule_numbers)} from {sender} to {receiver} blackhole" for sender, receiver in pairs]
        link.rack.namespace.batch("ip", [f"rule add {rule}" for rule in rules])
        return lambda: link.rack.namespace.batch("ip", [f"rule del {rule}" for rule in rules])

    def slow(self, node, mbit):
        """Returns the undoing. While several overlap, the slowest holds."""
        link = self._links[node]

        def undo():
            others = list(link.slowed_to)
            others.remove(mbit)
            self._reshape(link, others)

        self._reshape(link, [*link.slowed_to, mbit])
        return undo

    def _reshape(self, link, slowed_to):
        mbit_before, link.slowed_to = link.mbit_now, slowed_to
        # A slower link has a smaller bucket, and a queued packet that no longer fits it would stop the link for good.
        # A new handle makes a new, empty queue.
        root = f"root handle {next(self._handles)}:" if link.mbit_now < mbit_before else "root"
        for namespace, device in ((link.namespace, _NODE_DEVICE), (link.rack.namespace, link.port)):
            namespace.batch("tc", self._shape(device, link.mbit_now, root) or [f"qdisc del dev {device} root"])

    def _addresses(self, nodes):
        return ["all"] if nodes is None else [self.address(node) for node in nodes]

    def _add_rack(self, uplink_mbit, nodes):
        number = len(self.racks) + 1
        subnet = ipaddress.ip_network((ipaddress.ip_address("10.0.0.0") + (number << 12), 20))
        rack = Rack(Namespace.create(), subnet, uplink_mbit, f"rack{number}")
        self.racks.append(rack)
        for i, (name, mbit) in enumerate(nodes):
            self._links[name] = Link(Namespace.create(), rack, str(subnet[10 + i]), mbit, f"port{i}")
            rack.links.append(self._links[name])

    def _wire_core(self):
        _make_router(self.core)
        lines = ["link set lo up", f"address add {CORE_ADDRESS}/32 dev lo", f"route add blackhole {CORE_SINK}"]
        for rack in self.racks:
            lines += _cable(rack.port, rack.namespace, "uplink", rack.subnet)
        self.core.batch("ip", lines)
        self.core.batch("tc", [line for rack in self.racks for line in self._shape(rack.port, rack.uplink_mbit)])

    def _wire_rack(self, rack):
        _make_router(rack.namespace)
        lines = _way_out("uplink", rack.subnet[1]) + [f"route add blackhole {rack.subnet}"]
        queues = self._shape("uplink", rack.uplink_mbit)
        for link in rack.links:
            lines += _cable(link.port, link.namespace, _NODE_DEVICE, link.address)
            queues += self._shape(link.port, link.mbit)
        rack.namespace.batch("ip", lines)
        rack.namespace.batch("tc", queues)

    def _wire_node(self, link):
        link.namespace.batch("ip", _way_out(_NODE_DEVICE, link.address))
        link.namespace.batch("tc", self._shape(_NODE_DEVICE, link.mbit))

    def _shape(self, device, mbit, root="root"):
        if not mbit:
            return []
        rate = bytes_per_s(mbit)
        limit = min(max(rate * self._queue_ms / 1000, 2 * FRAME_BYTES), 2**31)
        # The bucket must cover a late timer (1 ms). It also lets two large packets pass whole, which saves the
        # kernel splitting them, unless that would be a burst of over 5 ms or more than the queue can hold.
        burst = min(max(rate * 0.001, min(2 * _LARGEST_PACKET, rate * 0.005), 2 * FRAME_BYTES), limit)
        if device == _NODE_DEVICE:
            limit = min(max(limit, rate * _LEAST_NODE_QUEUE_MS / 1000), 2**31)
        return [f"qdisc replace dev {device} {root} tbf rate {rate * 8:.0f}bit burst {burst:.0f} limit {limit:.0f}"]


def _make_router(namespace):
    with namespace.entered():
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def _cable(port, far_namespace, far_port, leads_to):
    return [
        f"link add name {port} {_INTERFACE} type veth peer name {far_port} {_INTERFACE} netns {far_namespace.path}",
        f"link set dev {port} arp off up",
        f"route add {leads_to} dev {port}",
    ]


def _way_out(device, address):
    return [
        "link set lo up",
        f"address add {address}/32 dev {device}",
        f"link set dev {device} arp off up",
        f"route add default dev {device}",
    ]
