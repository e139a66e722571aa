"""Chooses the nodes that a fault hits, and waits for the moment that it asks for."""

import asyncio
import time
from dataclasses import dataclass

from .. import schema
from ..observers import store_metrics
from .points import Held

_POLL_S = 0.02
# `corrupt` needs state that has yet to travel. It waits this long for a new precopy, then takes a pause as well.
_WAIT_FOR_PRECOPY_S = 1.0


@dataclass
class Shot:
    nodes: list
    # The migration that it strikes, if any.
    vm: str | None = None
    attempt: str | None = None
    source: str | None = None
    destination: str | None = None
    # The host whose phase counts, and its agent if that is waiting at a test point.
    witness: str | None = None
    held: Held | None = None


def needs_migration(fault):
    between_hosts = fault.kind in schema.PAIR_FAULTS and fault.target not in schema.CONTROL_TARGETS
    return between_hosts or fault.phase != "any" or fault.target in ("source", "destination")


class Aim:
    """One firing of one fault."""

    def __init__(self, fault, draws, fleet, tracker, points):
        self._fault = fault
        self._draws = draws
        self._fleet = fleet
        self._tracker = tracker
        self._points = points
        self._on_control = fault.target in schema.CONTROL_TARGETS
        self._role = fault.target if fault.target in ("source", "destination") else None
        self._hosts = {node.name for node in candidates(fault, fleet) if node.role == "host"}

    async def take(self):
        if not needs_migration(self._fault):
            return Shot(await self._choose_nodes())
        while True:
            # The store's leader is found first, so that no agent is held meanwhile.
            nodes = await self._choose_nodes() if self._on_control else None
            shot = await self._find_migration()
            shot.nodes = nodes or [self._fleet.host(shot.witness)]
            on_target = self._on_control or not self._hosts.isdisjoint((shot.source, shot.destination))
            if on_target and (self._fault.target == "store_all" or all(map(self._can_hit, shot.nodes))):
                return shot
            if shot.held:
                shot.held.release()

    def _can_hit(self, node):
        # A paused host's VM processes would be woken by the kernel if their agent were killed.
        if self._fault.kind == "kill":
            return not any(node.faults[kind] for kind in ("kill", "pause", *schema.CRASHES))
        return not any(node.faults[kind] for kind in schema.CRASHES)

    async def _choose_nodes(self):
        while True:
            nodes = candidates(self._fault, self._fleet)
            if self._fault.target == "store_all":
                return [node for node in nodes if not node.faults["destroy"]]
            if self._fault.target == "store":
                roles = await store_metrics.roles(self._fleet)
                # A second disk is not taken while the first is being rebuilt: that could lose a majority.
                whole = all(node in roles or node.faults["destroy"] for node in nodes)
                safe = whole or self._fault.kind not in schema.DISK_LOSSES
                nodes = [node for node in roles if roles[node] == "leader" and safe]
            if nodes := list(filter(self._can_hit, nodes)):
                return [self._draws.choice([node for node in nodes if not node.faults.total()] or nodes)]
            await asyncio.sleep(5 * _POLL_S)

    async def _find_migration(self):
        # A short phase can be hit only at its test point. Precopy can be long, and may have begun already.
        in_passing = self._fault.phase in ("any", "precopy") and self._fault.kind != "corrupt"
        if in_passing and (shot := self._running_migration()):
            return shot
        tokens, began = set(), time.monotonic()
        role = self._role or self._draws.choice(("source", "destination"))
        with self._points.waiting(tokens) as caught:
            try:
                while not caught.done():
                    tokens.update(self._tokens(role, time.monotonic() - began))
                    self._points.place_tokens()
                    await asyncio.wait([caught], timeout=_POLL_S)
                    if in_passing and not caught.done() and (shot := self._running_migration()):
                        return shot
            except asyncio.CancelledError:
                if caught.done():
                    caught.result().release()
                raise
        held = caught.result()
        ends = (held.host, held.peer) if held.role == "source" else (held.peer, held.host)
        return Shot([], held.vm, held.attempt, *ends, held.host, held)

    def _tokens(self, role, waited_s):
        phase = "precopy" if self._fault.phase == "any" else self._fault.phase
        whom = [role] if self._on_control or self._fault.target in ("any", role) else self._hosts
        tokens = [f"{each}-{phase}" for each in whom]
        if self._fault.kind != "corrupt" or phase == "setup":
            return tokens
        # The last state travels when the source has paused: a destination hears of the pause only after that.
        last_chance = ["source-paused"]
        return last_chance if phase != "precopy" else tokens + last_chance * (waited_s > _WAIT_FOR_PRECOPY_S)

    def _running_migration(self):
        self._tracker.catch_up()
        wanted = ("precopy",) if self._fault.phase == "precopy" else ("setup", "precopy", "paused", "handover")
        choices = [
            (host, attempt)
            for host, attempts in self._tracker.open_on.items()
            if self._on_control or (host in self._hosts and self._can_hit(self._fleet.host(host)))
            for attempt in attempts.values()
            if attempt.phases[host] in wanted and (not self._role or getattr(attempt, self._role) == host)
        ]
        if not choices:
            return None
        host, attempt = self._draws.choice(choices)
        return Shot([], attempt.vm, attempt.label, attempt.source, attempt.destination, host)


def candidates(fault, fleet):
    """Every node that the fault's target could turn out to be."""
    if fault.target in schema.CONTROL_TARGETS:
        return fleet.with_role(fault.target.removesuffix("_all"))
    anywhere = fault.target in ("any", "source", "destination")
    hosts = [*fleet.with_role("host"), *fleet.hollow_hosts.values()]
    return [node for node in hosts if anywhere or fleet.plan.hosts[node.name].group.group == fault.target]
