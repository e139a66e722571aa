"""The main number (docs/workloads.md): how long a drain took, and the least that the links and devices allowed."""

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


def drain_and_floor_s(timeline, drain):
    """None for a time that there is nothing to measure by."""
    moves = list(_moves(timeline, drain))
    if not moves:
        return None, None
    floor_s = max(_leaving_s(timeline, moves), _arriving_s(timeline, drain, moves), _loading_s(moves))
    return max(move.ran for move in moves) - drain.asked, floor_s or None


def _moves(timeline, drain):
    """Each VM's last step from the drained hosts to any other."""
    hosts = timeline.plan.hosts
    for name, arrivals in timeline.arrivals.items():
        vm, move = timeline.plan.vms[name], None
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


def _link_rate(host):
    return bytes_per_s(host.group.link_mbit) or math.inf


def _uplink_rate(timeline):
    network = timeline.workload.network
    return bytes_per_s(network.rack_uplink_mbit) * (1 - network.tenant_share) or math.inf


def _leaving_s(timeline, moves):
    seconds = collections.Counter()
    for move in moves:
        seconds["host", move.source.name] += move.nonzero_bytes / _link_rate(move.source)
        if move.destination.rack != move.source.rack:
            seconds["rack", move.source.rack] += move.nonzero_bytes / _uplink_rate(timeline)
    return max(seconds.values())


def _arriving_s(timeline, drain, moves):
    links_by_rack = collections.Counter()
    for host in _eligible_destinations(timeline, drain, moves):
        links_by_rack[host.rack] += _link_rate(host)
    # What moves within a rack does not cross its uplink.
    leaving = {move.source.rack for move in moves}
    uplink = _uplink_rate(timeline)
    capacity = sum(links if rack in leaving else min(links, uplink) for rack, links in links_by_rack.items())
    return sum(move.nonzero_bytes for move in moves) / capacity


def _eligible_destinations(timeline, drain, moves):
    """Those that took a VM, and those that could have."""
    barred = set()
    for other in timeline.drains.values():
        if other.at_s <= drain.at_s and drain.asked < other.undrained:
            barred |= other.hosts
    needs = {(move.vm.hollow, frozenset(each.model for each in move.vm.group.devices if each.count)) for move in moves}
    used = {move.destination.name for move in moves}
    for host in timeline.plan.hosts.values():
        fits = any(hollow == host.group.hollow and models <= set(host.group.device_models) for hollow, models in needs)
        if host.name in used or (fits and host.group.vm_slots and host.name not in barred):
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
