"""Chooses the nodes that a fault hits, and waits for the moment that it asks for."""

import asyncio
import time
from dataclasses import dataclass, field

from .. import schema
from ..machine.node import Census
from ..observers import planner, store_metrics
from ..plan import Plan
from ..real_guests import inspection
from . import replacements
from .points import Held

_NODE_POLL_S = 0.1
_MIGRATION_POLL_S = 0.02
# `corrupt` needs state that has yet to travel. It waits this long for a new precopy, then takes a pause as well.
_WAIT_FOR_PRECOPY_S = 1.0
# A destination's setup is short, and its devices' processes appear in the middle of it.
_DEVICE_POLL_S = 0.001


@dataclass(kw_only=True)
class Shot:
    nodes: list = field(default_factory=list)
    # The migration that it strikes, if any.
    vm: str | None = None
    attempt: str | None = None
    source: str | None = None
    destination: str | None = None
    # The host whose phase counts, and its agent if that is waiting at a test point.
    witness: str | None = None
    held: Held | None = None
    # The one process that it stops or kills, if any.
    pid: int | None = None


def needs_migration(fault):
    between_hosts = fault.kind in schema.PAIR_FAULTS and fault.target not in schema.CONTROL_TARGETS
    on_a_process = fault.kind in schema.PROCESS_FAULTS
    return between_hosts or on_a_process or fault.phase != "any" or fault.target in schema.ROLES


def candidates(fault, fleet):
    """Every node that the fault's target could turn out to be."""
    if fault.target in schema.CONTROL_TARGETS:
        return fleet.control_plane("store" if fault.target in schema.STORE_TARGETS else "controller")
    hosts = [*fleet.with_role("host"), *fleet.hollow_hosts.values()]
    if fault.target in schema.HOST_TARGETS:
        return hosts
    names = set(hosts_of_target(fault, fleet.plan))
    return [node for node in hosts if node.name in names]


def hosts_of_target(fault: schema.Fault, plan: Plan) -> list[str]:
    """By name, if the target is a group."""
    group = plan.hosts_of(fault.target)
    racks = set(sorted({host.rack for host in group})[: fault.racks or None])
    return [host.name for host in group if host.rack in racks]


class Aim:
    """One firing of one fault."""

    def __init__(self, fault, draws, fleet, tracker, points):
        self._fault = fault
        self._draws = draws
        self._fleet = fleet
        self._tracker = tracker
        self._points = points
        self._candidates = candidates(fault, fleet)
        self._hosts = {node.name for node in self._candidates if node.role == "host"}
        self._on_control = fault.target in schema.CONTROL_TARGETS
        self._on_all = bool(fault.racks) or fault.target in ("store_all", "controller_all")
        self._role = fault.target if fault.target in schema.ROLES else None

    async def take(self):
        if not needs_migration(self._fault):
            return Shot(nodes=await self._choose_nodes())
        while True:
            # The store's leader is found first, so that no agent is held meanwhile.
            control_nodes = await self._choose_nodes() if self._on_control else None
            shot = await self._find_migration()
            shot.nodes = control_nodes or [self._fleet.host(shot.witness)]
            if self._fault.racks:
                shot.nodes = await self._within_reach()
            on_target = self._on_control or not self._hosts.isdisjoint((shot.source, shot.destination))
            if on_target and shot.nodes and (self._on_all or all(map(self._can_hit, shot.nodes))):
                if self._fault.kind not in schema.PROCESS_FAULTS or await self._choose_process(shot):
                    return shot
            if shot.held:
                shot.held.release()
            if self._fault.kind in schema.PROCESS_FAULTS:
                await asyncio.sleep(_MIGRATION_POLL_S)

    async def _choose_process(self, shot):
        """False if the VM has no such process on that host, and will have none in this attempt."""
        node, vm = shot.nodes[0], self._fleet.plan.vms.get(shot.vm)
        if not vm or vm.hollow or vm.group.packed:
            return False
        if not (vm.is_real_guest if self._fault.kind in schema.GUEST_KILLS else vm.device_count):
            return False
        while not (pids := self._processes(vm.name, node)):
            if shot.held:
                shot.held.release()
                shot.held = None
            await asyncio.sleep(_DEVICE_POLL_S)
            self._tracker.catch_up()
            if shot.attempt not in self._tracker.open_on[node.name] or not self._can_hit(node):
                return False
        shot.pid = self._draws.choice(sorted(pids))
        return True

    def _processes(self, vm, node):
        if self._fault.kind == "kill_qemu":
            return inspection.qemus_of(vm, node)
        program = "baton-device" if self._fault.kind == "hang_device" else "baton-qemu"
        return [pid for pid, name in Census().of_vm(node, vm).items() if name == program]

    def _can_hit(self, node):
        # A paused host's VM processes would be woken by the kernel if their agent were killed.
        out_of_reach = schema.STOPPAGES if self._fault.kind == "kill" else schema.CRASHES
        return not any(node.faults[kind] for kind in out_of_reach)

    async def _choose_nodes(self):
        while True:
            if nodes := await self._within_reach():
                unharmed = [node for node in nodes if not node.faults.total()]
                return nodes if self._on_all else [self._draws.choice(unharmed or nodes)]
            await asyncio.sleep(_NODE_POLL_S)

    async def _within_reach(self):
        if self._fault.target == "store_all":
            return [node for node in self._candidates if not node.faults["destroy"]]
        if self._fault.target == "planner":
            return await planner.find(self._fleet)
        nodes = await self._store_leaders() if self._fault.target == "store" else self._candidates
        return list(filter(self._can_hit, nodes))

    async def _store_leaders(self):
        roles = await store_metrics.roles(self._fleet)
        if self._fault.kind in schema.DISK_LOSSES and not can_spare_a_disk(self._candidates, serving=roles):
            if len(roles) == sum(not member.faults["destroy"] for member in self._candidates):
                replacements.replace(self._candidates)  # Only they are in the way.
            return []
        return [node for node, role in roles.items() if role == "leader"]

    async def _find_migration(self):
        """One that is under way, if that will do; or else the next whose agent reaches the phase's test point."""
        if shot := self._migration_under_way():
            return shot
        role = self._role or self._draws.choice(schema.ROLES)
        tokens, began = set(), time.monotonic()
        with self._points.waiting(tokens) as caught:
            try:
                while not caught.done():
                    tokens.update(self._tokens(role, waited_s=time.monotonic() - began))
                    self._points.place_tokens()
                    await asyncio.wait([caught], timeout=_MIGRATION_POLL_S)
                    if not caught.done() and (shot := self._migration_under_way()):
                        return shot
            except asyncio.CancelledError:
                if caught.done():
                    caught.result().release()
                raise
        shot = _shot_at_test_point(caught.result())
        self._fleet.plan.qualify(vars(shot))
        return shot

    def _migration_under_way(self):
        # Only precopy is long enough to be hit in passing, and only an agent that is held can be told to corrupt.
        if self._fault.phase not in ("any", "precopy") or self._fault.kind == "corrupt":
            return None
        self._tracker.catch_up()
        phases = ("precopy",) if self._fault.phase == "precopy" else ("setup", "precopy", "paused", "handover")
        choices = [
            (host, attempt)
            for host, attempts in self._tracker.open_on.items()
            if self._on_control or (host in self._hosts and self._can_hit(self._fleet.host(host)))
            for attempt in attempts.values()
            if attempt.phases[host] in phases and (not self._role or getattr(attempt, self._role) == host)
        ]
        return _shot_in_passing(*self._draws.choice(choices)) if choices else None

    def _tokens(self, role, waited_s):
        """The test points at which this fault could strike now."""
        phase = "precopy" if self._fault.phase == "any" else self._fault.phase
        agents = [role] if self._on_control or self._fault.target in schema.HOST_TARGETS else self._hosts
        in_phase = [f"{agent}-{phase}" for agent in agents]
        if self._fault.kind != "corrupt" or phase == "setup":
            return in_phase
        # The last state travels when the source has paused: a destination hears of the pause only after that.
        last_chance = ["source-paused"]
        if phase != "precopy":
            return last_chance
        return in_phase + last_chance if waited_s > _WAIT_FOR_PRECOPY_S else in_phase


def can_spare_a_disk(members, serving):
    """Not while another is being rebuilt, nor if that would leave too few beside those that are gone for good."""
    left = [member for member in members if not member.faults["destroy"]]
    if not all(member in serving for member in left):
        return False
    return len(left) == len(members) or 2 * (len(left) - 1) > len(members)


def _shot_in_passing(host, attempt):
    ends = {"source": attempt.source, "destination": attempt.destination}
    return Shot(vm=attempt.vm, attempt=attempt.label, **ends, witness=host)


def _shot_at_test_point(held):
    source, destination = (held.host, held.peer) if held.role == "source" else (held.peer, held.host)
    return Shot(vm=held.vm, attempt=held.attempt, source=source, destination=destination, witness=held.host, held=held)
