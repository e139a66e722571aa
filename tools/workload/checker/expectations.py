"""What workloads/README.md asks beyond the promises: each `expect`, finished drains, and little time lost to guests."""

import collections
import itertools

from .. import schema
from . import floor, tenants
from .figures import percentile

_MOST_GUEST_LOST_MS = 1000
# For an attempt that was being opened as the drain was asked for.
_CORDONING_S = 1.0


def ran_to_its_end(timeline):
    yield from (trouble["what"] for trouble in timeline.events["trouble"])
    if not timeline.ran_to_its_end and not timeline.events["trouble"]:
        yield "the history stops before the end of the run"


def migrations_end_as_expected(timeline):
    for migration in timeline.reported:
        group, report = migration.vm.group, migration.report
        if migration.is_last_resort:
            continue
        if migration.relocated and not any(fault.began < migration.ended for fault in timeline.faults):
            yield f"{migration} found its VM down, though there had been no fault"
        if migration.may_end_either_way or migration.relocated:
            continue
        if migration.completed:
            if group.expect == "abort":
                yield f"{migration} completed, but should have been aborted"
            continue
        if problem := _unexpected_failure(group, report["reason"]):
            yield f"{migration} failed with {report['reason']} ({report['detail']}), but {problem}"
        unexcused_s = timeline.unexcused_s(migration.started, migration.ended)
        if 0 < group.abort_within_s < unexcused_s and migration.left_the_queue:
            yield f"{migration} was aborted after {migration.took_s:.1f} s, not within {group.abort_within_s:g}"


def _unexpected_failure(group, reason):
    if group.expect == "complete":
        return "should have completed"
    if group.reasons and reason not in group.reasons:
        return f"the reason should have been {' or '.join(group.reasons)}"
    return "nobody cancelled it" if reason == "cancelled" else None


def drains_move_all_that_can_move(timeline):
    for drain in _drains_that_ran_their_course(timeline):
        state, any_blocked = drain.over["state"], drain.over["blocked"] or drain.over["unlisted"]
        if state not in ("finished", "incomplete"):
            yield f"{drain.name} ended as {state}, which nobody asked for"
        elif (state == "incomplete") != bool(any_blocked):
            yield f"{drain.name} calls itself {state}, with {len(drain.over['blocked'])} VMs listed as blocked"
        tries = _tries_by_vm(timeline, drain)
        for vm in timeline.plan.vms.values():
            if timeline.host_of(vm, timeline.drained_at(drain, vm)) in drain.hosts:
                if problem := _why_it_should_have_moved(drain, vm, tries[vm.name]):
                    yield f"{drain.name} finished with {vm.name} still on its hosts, {problem}"


def final_reasons_are_not_retried(timeline):
    for drain in _drains_that_ran_their_course(timeline):
        for vm, tries in _tries_by_vm(timeline, drain).items():
            for earlier, later in itertools.combinations(tries, 2):
                is_final = earlier.report["reason"] in schema.FINAL_REASONS and not earlier.may_end_either_way
                if is_final and later.method == earlier.method:
                    yield f"{drain.name} tried {vm} again after {earlier.report['reason']}"
                    break


def _drains_that_ran_their_course(timeline):
    return [drain for drain in timeline.drains.values() if drain.over and drain.over["t"] < drain.undrained]


def _tries_by_vm(timeline, drain):
    tries = collections.defaultdict(list)
    for migration in sorted(timeline.reported, key=lambda migration: migration.ended):
        if timeline.drain_of(migration) is drain:
            tries[migration.vm.name].append(migration)
    return tries


def _why_it_should_have_moved(drain, vm, tries):
    if vm.name not in drain.over["blocked"]:
        return None if drain.over["unlisted"] else "and not listed as blocked"
    reason = drain.over["blocked"][vm.name]
    if tries and tries[-1].report["reason"] == reason:
        if not tries[-1].may_end_either_way or reason in schema.FINAL_REASONS:
            return None  # That migration is judged in its own right.
        if reason == "device" and len(tries) > 1 and any(each.kind == "hang_device" for each in tries[-1].own_faults):
            return None  # It was tried again, and the device was still hung.
    problem = _unexpected_failure(vm.group, reason)
    return problem and f"blocked by {reason}, but {problem}"


def cordoned_hosts_receive_nothing(timeline):
    for drain in timeline.drains.values():
        for attempt in timeline.attempts.values():
            cordoned = attempt.destination in drain.hosts and drain.last_asked < attempt.began < drain.undrained
            if cordoned and timeline.unexcused_s(drain.last_asked, attempt.began) > _CORDONING_S:
                yield f"{attempt.label} began towards {attempt.destination}, which {drain.name} had cordoned"


def guests_lose_little(timeline):
    lost_ms = percentile([migration.guest_lost_ms for migration in timeline.counted_for_guest_loss()], 99)
    if lost_ms is not None and lost_ms > _MOST_GUEST_LOST_MS:
        yield f"guests lost {lost_ms:.0f} ms (p99) a migration to pauses and throttling, over {_MOST_GUEST_LOST_MS}"


def tenants_keep_their_share(timeline):
    kept = tenants.goodput_kept(timeline.events["tenants"], floor.scored_drains(timeline))
    if kept is not None and kept < schema.LEAST_TENANTS_KEPT:
        yield f"tenants kept {kept:.3f} of their goodput, under {schema.LEAST_TENANTS_KEPT}"
