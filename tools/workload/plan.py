"""Expands a workload's groups into named hosts and VMs. The same file and seed always give the same plan."""

import collections
import heapq
import random
from dataclasses import dataclass

from . import hollow, schema

MIB = 1 << 20
PAGE = 4096


def bytes_per_s(mbit):
    return mbit * 1e6 / 8


@dataclass(frozen=True, slots=True)
class Host:
    name: str
    rack: str
    group: schema.HostGroup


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
    def device_count(self):
        return sum(devices.count for devices in self.group.devices)

    @property
    def memory_bytes(self):
        return max(1, round(self.scaled(self.group.memory_mib) / PAGE)) * PAGE

    @property
    def nonzero_bytes(self):
        """As it boots. A running VM is asked instead."""
        return round(self.memory_bytes * (1 - self.group.zero_fraction)) + sum(
            each.count * (self.scaled(each.initial_mib) + self.scaled(each.state_mib) + round(each.final_kib * 1024))
            for each in self.group.devices
        )

    def scaled(self, mib):
        """In bytes, after size_spread."""
        return round(mib * self.scale * MIB)


class Plan:
    def __init__(self, workload):
        self.workload = workload
        # No dash, so that no group's host can have one of these names.
        self.controllers = [f"controller{i}" for i in range(workload.controllers)]
        self.store_members = [f"store{i}" for i in range(workload.store_members)]
        self.hosts = {}
        self.vms = {}
        for group in workload.hosts:
            for i in range(group.count):
                host = Host(f"{group.group}-{i}", f"{group.group}-rack-{i % group.racks}", group)
                self.hosts[host.name] = host
        used = collections.Counter()
        for group in workload.vms:
            draws = self.random("vms", group.group)
            homes = _spread(group, self.hosts_of(group.on), used)
            draws.shuffle(homes)
            for i, host in enumerate(homes):
                vm = Vm(f"{group.group}-{i}", group, host, group.size_spread ** draws.uniform(-1, 1))
                self.vms[vm.name] = vm
        self.real_hosts = [host for host in self.hosts.values() if not host.group.hollow]
        self.real_vms = [vm for vm in self.vms.values() if not vm.hollow]
        self.hollow_shares = hollow.deal(self)

    def random(self, *purpose):
        """A stream for each purpose, so that one part's draws never shift another's."""
        return random.Random(repr((self.workload.seed, *purpose)))

    def hosts_of(self, group, first=0):
        return [host for host in self.hosts.values() if host.group.group == group][: first or None]

    def vms_of(self, group):
        return [vm for vm in self.vms.values() if vm.group.group == group]


def zipf_weights(count, exponent):
    return [rank**-exponent for rank in range(1, count + 1)]


def _spread(group, hosts, used):
    """A host for each VM: the next always goes to the host furthest below its share, or else the emptiest."""
    weights = [max(weight, 1e-300) for weight in zipf_weights(len(hosts), group.host_skew)]
    queue = [(0.5 / weights[i], used[host.name], i, 0) for i, host in enumerate(hosts)]
    heapq.heapify(queue)
    homes = []
    while len(homes) < group.count:
        _, taken, i, given = heapq.heappop(queue)
        if taken < hosts[i].group.vm_slots:
            homes.append(hosts[i])
            used[hosts[i].name] += 1
            heapq.heappush(queue, ((given + 1.5) / weights[i], taken + 1, i, given + 1))
    return homes
