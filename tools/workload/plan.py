"""Expands a workload's groups into named hosts and VMs. The same file and seed always give the same plan."""

import collections
import functools
import heapq
import itertools
import random
from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import Any

from . import cells, packing, schema
from .hollow.processes import deal

MIB = 1 << 20
PAGE = 4096


def bytes_per_s(mbit):
    return mbit * 1e6 / 8


@dataclass(frozen=True, slots=True)
class Host:
    name: str
    rack: str
    group: schema.HostGroup
    cell: int = 0

    def excess(self, vms: Iterable["Vm"]) -> str | None:
        return packing.excess((vm.amounts for vm in vms), packing.limits_of(self.group))


@dataclass(frozen=True, slots=True)
class Vm:
    name: str
    group: schema.VmGroup
    host: Host
    scale: float

    @property
    def hollow(self):
        return self.host.group.hollow

    @property
    def is_real_guest(self) -> bool:
        return bool(self.group.backend == "qemu")

    @property
    def device_count(self):
        return sum(devices.count for devices in self.group.devices)

    @property
    def memory_bytes(self):
        unit = MIB if self.is_real_guest else PAGE
        return max(1, round(self.scaled(self.group.memory_mib) / unit)) * unit

    @property
    def amounts(self) -> packing.Amounts:
        apart = self.group.group if self.group.spread else ""
        return packing.Amounts(self.device_count, self.memory_bytes, vms=1, apart=apart)

    @property
    def nonzero_bytes(self):
        """As it boots. A running VM is asked instead."""
        return round(self.memory_bytes * (1 - self.group.zero_fraction)) + self.device_bytes

    @property
    def device_bytes(self):
        return sum(
            each.count * (self.scaled(each.initial_mib) + self.scaled(each.state_mib) + round(each.final_kib * 1024))
            for each in self.group.devices
        )

    def scaled(self, mib):
        """In bytes, after size_spread."""
        return round(mib * self.scale * MIB)


class Plan:
    def __init__(self, workload):
        self.workload = workload
        self.cells = cells.make(workload.cells, workload.controllers, workload.store_members)
        self.controllers = [name for cell in self.cells for name in cell.controllers]
        self.store_members = [name for cell in self.cells for name in cell.store_members]
        self.hosts = {host.name: host for host in self._expand_hosts()}
        self.vms = {vm.name: vm for vm in self._expand_vms()}
        self._keep_to_limits()
        self.real_hosts = [host for host in self.hosts.values() if not host.group.hollow]
        self.real_vms = [vm for vm in self.vms.values() if not vm.hollow]
        self.real_guests = [vm for vm in self.real_vms if vm.is_real_guest]
        # The hosts of each, by its name.
        self.hollow_processes = deal(self.hosts.values())
        # The names of all that have a program and an address of their own.
        self.nodes = [*self.store_members, *self.controllers]
        self.nodes += [*(host.name for host in self.real_hosts), *self.hollow_processes]
        # The source and destination host of each.
        self.tenant_flows = list(self._expand_tenant_flows())

    def random(self, *purpose):
        """A stream for each purpose, so that one part's draws never shift another's."""
        return random.Random(repr((self.workload.seed, *purpose)))

    def hosts_of(self, group, first=0):
        return [host for host in self.hosts.values() if host.group.group == group][: first or None]

    def cell_of(self, name: str | None) -> int | None:
        """Of a VM, a host, a rack or a node."""
        return self.vms[name].host.cell if name in self.vms else self._cells.get(name)

    def qualify(self, event: dict[str, Any]) -> None:
        """Puts the cell in the names of an event that one of the service's programs wrote."""
        if len(self.cells) == 1 or (cell := self.cell_of(event.get("vm") or event.get("host"))) is None:
            return
        for key in ("attempt", "migration"):
            if isinstance(event.get(key), str):
                event[key] = cells.qualified(cell, event[key])

    @functools.cached_property
    def _cells(self) -> dict[str | None, int]:
        named = {name: host.cell for host in self.hosts.values() for name in (host.name, host.rack)}
        named |= {name: hosts[0].cell for name, hosts in self.hollow_processes.items()}
        return named | {name: cell.number for cell in self.cells for name in (*cell.controllers, *cell.store_members)}

    def vms_of(self, group):
        return [vm for vm in self.vms.values() if vm.group.group == group]

    def _expand_hosts(self):
        for group in self.workload.hosts:
            for i in range(group.count):
                rack = i % group.racks
                yield Host(f"{group.group}-{i}", f"{group.group}-rack-{rack}", group, rack % self.workload.cells)

    def _expand_tenant_flows(self):
        """From each drained host to the hosts that are never drained, in turn; if there are none, to any other."""
        drains = [action for action in self.workload.actions if isinstance(action, schema.Drain)]
        sources = {host.name: host for drain in drains for host in self.hosts_of(drain.drain, drain.hosts)}
        others = [host for host in self.real_hosts if host.name not in sources] or self.real_hosts
        turns = itertools.cycle(others)
        for source in sources.values():
            for _ in range(self.workload.network.tenant_flows):
                if source.group.hollow or others == [source]:
                    raise schema.Invalid("network.tenant_flows", f"needs {source.name} and another host to be real")
                destination = next(host for host in turns if host is not source)
                uplink_mbit = source.rack != destination.rack and self.workload.network.rack_uplink_mbit
                if not (source.group.link_mbit or destination.group.link_mbit or uplink_mbit):
                    problem = f"needs a link_mbit or rack_uplink_mbit between {source.name} and {destination.name}"
                    raise schema.Invalid("network.tenant_flows", problem)
                yield source, destination

    def _expand_vms(self):
        slots_used = collections.Counter()
        for number, group in enumerate(self.workload.vms):
            draws = self.random("vms", group.group)
            homes = _spread(group, self.hosts_of(group.on), slots_used, f"vms.{number}")
            draws.shuffle(homes)
            for i, host in enumerate(homes):
                yield Vm(f"{group.group}-{i}", group, host, group.size_spread ** draws.uniform(-1, 1))

    def _keep_to_limits(self) -> None:
        for i, group in enumerate(self.workload.hosts):
            vms = [vm for vm in self.vms.values() if vm.host.group is group]
            if not vms or not (group.memory_gib or group.device_slots):
                continue
            hosts = self.hosts_of(group.group)
            numbers = {host.name: number for number, host in enumerate(hosts)}
            homes = packing.pack([vm.amounts for vm in vms], [numbers[vm.host.name] for vm in vms], group)
            if homes is None:
                keys = [key for key in ("memory_gib", "device_slots") if getattr(group, key)]
                raise schema.Invalid(f"hosts.{i}.{keys[0]}", f"their VMs do not fit in their {' and '.join(keys)}")
            self.vms |= {vm.name: replace(vm, host=hosts[home]) for vm, home in zip(vms, homes)}


def zipf_weights(count, exponent):
    return [rank**-exponent for rank in range(1, count + 1)]


def _spread(group, hosts, slots_used, path):
    """A host for each VM, in proportion to the hosts' weights as far as their slots allow (Webster's method).

    Each VM goes to the host with the lowest (VMs given + 1/2) / weight, and of equals to the emptiest.
    """
    weights = [max(weight, 1e-300) for weight in zipf_weights(len(hosts), group.host_skew)]
    given = [0] * len(hosts)

    def claim(i):
        return (given[i] + 0.5) / weights[i], slots_used[hosts[i].name], i

    queue = sorted(map(claim, range(len(hosts))))
    homes = []
    while len(homes) < group.count:
        if not queue:
            raise schema.Invalid(f"{path}.spread", f"only {len(homes)} hosts have a slot for one of its VMs")
        _, used, i = heapq.heappop(queue)
        if used < hosts[i].group.vm_slots:
            homes.append(hosts[i])
            given[i] += 1
            slots_used[hosts[i].name] += 1
            if not group.spread:
                heapq.heappush(queue, claim(i))
    return homes
