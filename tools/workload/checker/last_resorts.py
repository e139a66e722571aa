"""A long pause or a restart comes only by the VM's `when_stuck`, and only after its drain has failed to move it live."""

import collections
from collections.abc import Iterator

from .episodes import Migration
from .timeline import Timeline

_METHOD_OF = {"pause": "long_pause", "restart": "restart"}
# It was refused, and cost the guest nothing.
_REFUSALS = ("pause_budget", "stalled", "deadline", "no_capacity", "incompatible")
# A live migration that ends for one of these leaves both ways open.
_STUCK = ("pause_budget", "stalled", "deadline", "legacy_regrowth")


def only_when_allowed_and_stuck(timeline: Timeline) -> Iterator[str]:
    failed_live = set()
    for migration in sorted(timeline.reported, key=lambda each: str(each.name)):
        task = (migration.drain, migration.vm)
        if not migration.is_last_resort:
            if migration.drain and not (migration.completed or migration.relocated):
                failed_live.add(task)
        elif migration.method != _METHOD_OF.get(_when_stuck(migration)):
            yield f"{migration} was a {migration.method}, but its VM's when_stuck is {_when_stuck(migration)}"
        elif task not in failed_live:
            yield f"{migration} was a {migration.method}, but its drain had not failed to move the VM live"


def each_disturbs_once(timeline: Timeline) -> Iterator[str]:
    for migration in timeline.reported:
        if not migration.is_last_resort or migration.may_end_either_way:
            continue
        assert migration.report
        if len(migration.pauses) > int(migration.completed):
            yield f"{migration} paused its guest {len(migration.pauses)} times, and is {migration.report['state']}"
        if not (migration.completed or migration.relocated) and migration.report["reason"] not in _REFUSALS:
            yield f"{migration} failed with {migration.report['reason']} ({migration.report['detail']})"


def restarts_end_with_a_running_vm(timeline: Timeline) -> Iterator[str]:
    for migration in timeline.reported:
        assert migration.report and migration.vm
        if migration.method == "restart" and migration.relocated:
            host, latest = migration.report["destination"], migration.ended + timeline.clock_error_s
            arrivals = timeline.arrivals[migration.vm.name]
            if not any(each.host == host and migration.started <= each.t <= latest for each in arrivals):
                yield f"{migration} was reported done {timeline.at(migration.ended)}, before {host} ran the VM"


def drains_use_what_is_allowed(timeline: Timeline) -> Iterator[str]:
    used = collections.defaultdict(set)
    for migration in timeline.reported:
        if migration.is_last_resort and migration.vm and (drain := timeline.drain_of(migration)):
            used[drain.name].add(migration.vm.name)
    for drain in timeline.drains.values():
        for name, reason in drain.over["blocked"].items() if drain.over and drain.over["t"] < drain.undrained else ():
            vm = timeline.plan.vms.get(name)
            if vm and vm.group.when_stuck != "wait" and reason in _STUCK and name not in used[drain.name]:
                yield f"{drain.name} left {name} behind for {reason}, though its when_stuck is {vm.group.when_stuck}"


def _when_stuck(migration: Migration) -> str:
    assert migration.vm
    return str(migration.vm.group.when_stuck)
