"""Hosts' limits on VMs, memory and devices, and first homes for the VMs that keep to them."""

import collections
import itertools
import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from . import schema

GIB = 1 << 30


class Amounts(NamedTuple):
    """Larger sorts later."""

    devices: float
    memory_bytes: float
    vms: float
    # No host may have two VMs with the same, unless it is empty.
    apart: str = ""


def memory_bytes_of(hosts: schema.HostGroup) -> int:
    """0 is no limit."""
    return math.ceil(hosts.memory_gib * GIB)


def limits_of(hosts: schema.HostGroup) -> Amounts:
    return Amounts(hosts.device_slots or math.inf, memory_bytes_of(hosts) or math.inf, hosts.vm_slots)


def excess(vms: Iterable[Amounts], limits: Amounts) -> str | None:
    """Says which limit these VMs are over together, if any."""
    *columns, groups = list(zip(*vms)) or [()]
    for name, amounts, limit in zip(Amounts._fields, columns, limits):
        if sum(amounts) > limit:
            return f"{sum(amounts)} {name} against a limit of {limit}"
    crowded = (group for group in groups if group and groups.count(group) > 1)
    return next((f"two VMs of the group {group}" for group in crowded), None)


def pack(vms: Sequence[Amounts], wanted: Sequence[int], hosts: schema.HostGroup) -> list[int] | None:
    """The number of each VM's host: the wanted one where it can be. None if no way to fit them was found."""
    return _first_fit(vms, wanted, hosts) or _first_fit(vms, [0] * len(vms), hosts)


def _first_fit(vms: Sequence[Amounts], wanted: Sequence[int], hosts: schema.HostGroup) -> list[int] | None:
    """The largest first, each takes the first host with room, from its wanted one on."""
    limits = limits_of(hosts)
    held: dict[int, list[Amounts]] = collections.defaultdict(list)
    homes = list(wanted)
    for i in sorted(range(len(vms)), key=lambda i: vms[i], reverse=True):
        order = itertools.chain(range(wanted[i], hosts.count), range(wanted[i]))
        home = next((host for host in order if not excess([*held[host], vms[i]], limits)), None)
        if home is None:
            return None
        homes[i] = home
        held[home].append(vms[i])
    return homes
