"""A rollout's rules and figures, by what the hosts did and what the runner did to them."""

import collections
import itertools
import math
from collections.abc import Iterator
from typing import Any

from ..plan import bytes_per_s
from . import limits
from .episodes import Migration
from .timeline import Timeline

Span = tuple[float, float]


class _Rollout:
    def __init__(self, timeline: Timeline, event: dict[str, Any]) -> None:
        def its(kind: str) -> list[dict[str, Any]]:
            return [each for each in timeline.events[kind] if each["rollout"] == event["rollout"]]

        self.name: str = event["rollout"]
        self.action = timeline.workload.actions[event["action"]]
        self.hosts = set(event["hosts"])
        self.asked: float = event["t"]
        self.ended: float = next((each["t"] for each in its("rollout_over")), math.inf)
        self.maintains = its("maintain")
        self.maintained_at = {each["host"]: each["t"] for each in its("maintained")}
        self.left_out = its("left_out")
        self.vms = [vm for vm in timeline.plan.vms.values() if timeline.host_of(vm, self.asked) in self.hosts]
        asked_for = {each["migration"] for each in timeline.events["migrate"] if each["accepted"]}
        # Those of its own drains, and those that make room.
        self.migrations = [
            each
            for each in timeline.reported
            if self.asked <= each.started <= self.ended
            and each.name not in asked_for
            and _drain_of(each) not in timeline.drains
        ]

    def spans_out(self) -> Iterator[tuple[str, Span]]:
        """A host is certainly out from when a VM first leaves it until its maintenance is over. If a drain came to
        nothing, only until its last migration began."""
        starts = collections.defaultdict(list)
        for each in self.migrations:
            if each.report and _drain_of(each):
                starts[each.report["source"], _drain_of(each)].append(each.started)
        spans = collections.defaultdict(list)
        for (host, _), times in starts.items():
            spans[host].append((min(times), max(times)))
        for event in self.maintains:
            host = event["host"]
            last = max((span for span in spans[host] if span[0] < event["t"]), default=None)
            if last:
                spans[host].remove(last)
            spans[host].append((last[0] if last else event["t"], self.maintained_at.get(host, math.inf)))
        yield from ((host, span) for host, each in spans.items() for span in each)


def _drain_of(migration: Migration) -> str:
    return str(migration.report["drain"]) if migration.report else ""


def _rollouts(timeline: Timeline) -> list[_Rollout]:
    return [_Rollout(timeline, event) for event in timeline.events["rollout"]]


def finished(timeline: Timeline) -> list[_Rollout]:
    return [rollout for rollout in _rollouts(timeline) if rollout.ended < math.inf]


def ready_hosts_are_empty(timeline: Timeline) -> Iterator[str]:
    for event in timeline.events["maintain"]:
        if event["vm_processes"]:
            yield f"{event['host']} was ready {timeline.at(event['t'])} with {event['vm_processes']} processes of VMs"
    if not timeline.events["maintain"]:
        return
    for event, held in limits.holdings(timeline):
        if event["ev"] == "maintain" and held:
            yield f"{event['host']} was ready {timeline.at(event['t'])} with {held[0].name} on it"


def windows_are_kept(timeline: Timeline) -> Iterator[str]:
    for rollout in _rollouts(timeline):
        spans = list(rollout.spans_out())
        changes = sorted(change for _, (start, end) in spans for change in ((start, 0, 1), (end, 1, -1)))
        for (t, _, _), out in zip(changes, itertools.accumulate(step for _, _, step in changes)):
            if out > rollout.action.max_out:
                yield f"{rollout.name} had {out} hosts out {timeline.at(t)}, against {rollout.action.max_out}"
                break
        for host, (start, _) in spans:
            if host not in rollout.hosts or start > rollout.maintained_at.get(host, math.inf):
                yield f"{rollout.name} moved a VM off {host} {timeline.at(start)}, which was not out"


def every_host_is_maintained_once(timeline: Timeline) -> Iterator[str]:
    for rollout in _rollouts(timeline):
        times = collections.Counter(event["host"] for event in rollout.maintains)
        yield from (f"{rollout.name} gave out {host} {count} times" for host, count in times.items() if count > 1)
        for event in rollout.left_out:
            if not _may_be_left_out(timeline, event):
                yield f"{rollout.name} could not empty {event['host']}: {event['reason']}"
        missed = rollout.hosts - times.keys() - {event["host"] for event in rollout.left_out}
        if missed and rollout.ended < math.inf:
            yield f"{rollout.name} ended with {len(missed)} hosts not maintained, such as {min(missed)}"


def _may_be_left_out(timeline: Timeline, event: dict[str, Any]) -> bool:
    host = event["host"]
    destroyed = any(fault.kind == "destroy" and host in fault.hosts for fault in timeline.faults)
    down = any(each["host"] == host and each["state"] == "failed" for each in timeline.events["maintained"])
    held = (vm for vm in timeline.plan.vms.values() if timeline.host_of(vm, event["t"]) == host)
    return destroyed or down or any(vm.group.expect != "complete" for vm in held)


def figures(timeline: Timeline) -> dict[str, float | None]:
    """Of the rollout that was furthest from its floor."""
    scores = [_score(timeline, rollout) for rollout in finished(timeline)]
    nothing = dict.fromkeys(("rollout_s", "rollout_floor_s", "rollout_over_floor", "moves_per_vm"))
    worst = max(scores, key=lambda score: score["rollout_over_floor"] or 0, default=nothing)
    return {name: None if value is None else round(value, 4) for name, value in worst.items()}


def _score(timeline: Timeline, rollout: _Rollout) -> dict[str, float | None]:
    busy_s = rollout.action.maintain_s * len(rollout.hosts)
    for vm in rollout.vms:
        link = bytes_per_s(timeline.plan.hosts[timeline.host_of(vm, rollout.asked)].group.link_mbit) or math.inf
        busy_s += timeline.nonzero_bytes(vm, rollout.asked) / link
    took_s, floor_s = rollout.ended - rollout.asked, busy_s / rollout.action.max_out
    moves = sum(each.completed for each in rollout.migrations)
    return {
        "rollout_s": took_s,
        "rollout_floor_s": floor_s or None,
        "rollout_over_floor": took_s / floor_s if floor_s else None,
        "moves_per_vm": moves / len(rollout.vms) if rollout.vms else None,
    }
