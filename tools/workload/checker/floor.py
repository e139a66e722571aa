"""The main number (workloads/README.md): how long a drain took, and the least that the links and devices allowed."""

import collections
import math
from dataclasses import dataclass

from ..plan import MIB, Host, Vm, bytes_per_s


@dataclass
class Move:
    vm: Vm
    source: Host
    destination: Host
    nonzero_bytes: int
    ran: float


@dataclass
class ScoredDrain:
    """One drain, or several that overlapped in time."""

    asked: float
    # When its last VM ran elsewhere.
    ended: float
    # None if nothing limits it.
    floor_s: float | None


def scored_drains(timeline, cell=None):
    """Those that moved a VM; with `cell`, only their moves in that cell."""
    capacities = _Capacities(timeline.plan)
    return [_score(timeline, capacities, requests) for requests in _overlapping_requests(timeline, cell)]


def predicted_floor_s(plan, measured_bytes=None):
    """Before any run: if every VM moves at once to the groups of hosts that have none, which must be in other racks."""
    capacities = _Capacities(plan)
    sources = {vm.host.group.group for vm in plan.vms.values()}
    destinations = [host for host in plan.hosts.values() if host.group.group not in sources]
    sizes = measured_bytes or {vm.name: vm.nonzero_bytes for vm in plan.vms.values()}
    moves = [Move(vm, vm.host, destinations[0], sizes[vm.name], ran=0) for vm in plan.vms.values()]
    return _least_s(capacities, destinations, moves)


def _least_s(capacities, destinations, moves):
    return max(_leaving_s(capacities, moves), _arriving_s(capacities, destinations, moves), _loading_s(moves))


def _overlapping_requests(timeline, cell):
    """Lists of drains, each with its moves. A move that two drains asked for belongs to the earlier."""
    groups, counted, busy_until = [], set(), -math.inf
    for drain in sorted(timeline.drains.values(), key=lambda each: each.asked):
        if moves := [move for move in _moves(timeline, drain, cell) if (move.vm.name, move.ran) not in counted]:
            counted.update((move.vm.name, move.ran) for move in moves)
            if drain.asked > busy_until:
                groups.append([])
            groups[-1].append((drain, moves))
            busy_until = max(busy_until, *(move.ran for move in moves))
    return groups


def _score(timeline, capacities, requests):
    first_asked = requests[0][0].asked
    floor_s, moves = 0, []
    for drain, its_moves in reversed(requests):
        moves += its_moves
        if least_s := _least_s(capacities, _eligible_destinations(timeline, drain, moves), moves):
            floor_s = max(floor_s, drain.asked - first_asked + least_s)
    return ScoredDrain(first_asked, max(move.ran for move in moves), floor_s or None)


def _moves(timeline, drain, cell):
    """Each VM's last step from the drained hosts to any other."""
    hosts = timeline.plan.hosts
    for name, arrivals in timeline.arrivals.items():
        vm, move = timeline.plan.vms[name], None
        if cell not in (None, vm.host.cell):
            continue
        place, until = vm.host.name, timeline.drained_at(drain, vm)
        # One that arrived only after the request had no bytes there at the request.
        was_there = timeline.host_of(vm, drain.asked) in drain.hosts
        for arrival in arrivals:
            if drain.asked < arrival.t <= until and place in drain.hosts and arrival.host not in drain.hosts:
                size = timeline.nonzero_bytes(vm, drain.asked) if was_there else 0
                move = Move(vm, hosts[place], hosts[arrival.host], size, arrival.t)
            place = arrival.host
        if move:
            yield move


class _Capacities:
    """What a drain may have of each link and uplink, in bytes a second. A direction is "out" or "in"."""

    def __init__(self, plan):
        network = plan.workload.network
        self._uplink = bytes_per_s(network.rack_uplink_mbit) * (1 - network.tenant_share) or math.inf
        self._shared_links, self._shared_uplinks = set(), set()
        for source, destination in plan.tenant_flows:
            self._shared_links |= {(source.name, "out"), (destination.name, "in")}
            if source.rack != destination.rack:
                self._shared_uplinks |= {(source.rack, "out"), (destination.rack, "in")}

    def link(self, host, direction):
        whole = bytes_per_s(host.group.link_mbit) or math.inf
        return whole / 2 if (host.name, direction) in self._shared_links else whole

    def uplink(self, rack, direction):
        return self._uplink / 2 if (rack, direction) in self._shared_uplinks else self._uplink


def _leaving_s(capacities, moves):
    seconds = collections.Counter()
    for move in moves:
        seconds["host", move.source.name] += move.nonzero_bytes / capacities.link(move.source, "out")
        if move.destination.rack != move.source.rack:
            seconds["rack", move.source.rack] += move.nonzero_bytes / capacities.uplink(move.source.rack, "out")
    return max(seconds.values())


def _arriving_s(capacities, destinations, moves):
    links_by_rack = collections.Counter()
    for host in destinations:
        links_by_rack[host.rack] += capacities.link(host, "in")
    # What moves within a rack does not cross its uplink.
    leaving = {move.source.rack for move in moves}
    capacity = sum(
        links if rack in leaving else min(links, capacities.uplink(rack, "in")) for rack, links in links_by_rack.items()
    )
    return sum(move.nonzero_bytes for move in moves) / capacity


def _eligible_destinations(timeline, drain, moves):
    """Those that took a VM, and those that could have."""
    cordoned = set()
    for other in timeline.drains.values():
        if other.at_s <= drain.at_s and drain.asked < other.undrained:
            cordoned |= other.hosts
    needs = {(move.vm.hollow, frozenset(each.model for each in move.vm.group.devices if each.count)) for move in moves}
    used = {move.destination.name for move in moves}
    for host in timeline.plan.hosts.values():
        fits = any(hollow == host.group.hollow and models <= set(host.group.device_models) for hollow, models in needs)
        if host.name in used or (fits and host.group.vm_slots and host.name not in cordoned):
            yield host


def _loading_s(moves):
    return max(
        (
            each.load_ms / 1000 + move.vm.scaled(each.initial_mib) / (each.load_mib_s * MIB or math.inf)
            for move in moves
            for each in move.vm.group.devices
            if each.count
        ),
        default=0,
    )
