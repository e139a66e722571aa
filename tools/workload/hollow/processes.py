"""Deals hollow hosts out to processes, and tells each process which it has."""

import collections
import math

from .. import packing

# One thread runs them all. With more, redialling after a controller's death holds up their migrations.
HOSTS_PER_PROCESS = 2000


def deal(hosts):
    """The hosts of each process, by its name. A process has hosts of only one cell."""
    cells = collections.defaultdict(list)
    for host in hosts:
        if host.group.hollow:
            cells[host.cell].append(host)
    shares = (share for cell in sorted(cells) for share in _deal_cell(cells[cell]))
    return {f"hollow{i}": share for i, share in enumerate(shares)}


def _deal_cell(hosts):
    """A rack stays whole unless it is too large, and busy groups are spread."""
    racks = collections.defaultdict(list)
    for host in hosts:
        racks[host.rack].append(host)
    pieces = [
        rack[start : start + HOSTS_PER_PROCESS]
        for rack in racks.values()
        for start in range(0, len(rack), HOSTS_PER_PROCESS)
    ]
    # Even a small fleet has two, so that it uses a trunk.
    count = min(len(pieces), max(2, math.ceil(sum(map(len, pieces)) / HOSTS_PER_PROCESS)))
    processes = [[] for _ in range(count)]
    for piece in pieces:
        min(processes, key=len).extend(piece)
    return processes


def describe(plan, hosts):
    """A Share of proto/baton/hollow.proto. The parts of a rack that was split each get their part of its uplink."""
    network = plan.workload.network
    whole = collections.Counter(host.rack for host in plan.hosts.values())
    here = collections.Counter(host.rack for host in hosts)
    uplink_mbit = network.rack_uplink_mbit * (1 - network.tenant_share)
    return {
        "uplink_mbit": {rack: uplink_mbit * count / whole[rack] for rack, count in here.items()},
        "hosts": [{"spec": _spec(host), "link_mbit": host.group.link_mbit} for host in hosts],
    }


def _spec(host):
    limits = {"memory_bytes": packing.memory_bytes_of(host.group), "device_slots": host.group.device_slots}
    return {
        "name": host.name,
        "rack": host.rack,
        "vm_slots": host.group.vm_slots,
        # Older commits' programs know of no limits.
        **{name: limit for name, limit in limits.items() if limit},
        "device_models": list(host.group.device_models),
        "protocol": f"PROTOCOL_{host.group.protocol.upper()}",
    }
