"""The figures of summary.json (workloads/README.md)."""

import collections
import itertools
import math
from typing import Any

from . import complaints, control_plane, fencing, floor, forecasts, real_guests, rollouts, tenants
from .timeline import Timeline


def percentile(values, rank):
    """By nearest rank, so it is always a value that was measured. None if there are none."""
    return sorted(values)[math.ceil(len(values) * rank / 100) - 1] if values else None


def compute(timeline):
    completed = [migration for migration in timeline.reported if migration.completed]
    failed = [migration for migration in timeline.reported if not (migration.completed or migration.relocated)]
    pauses = [pause for pause in timeline.pauses if pause.run and not pause.is_long]
    source_pauses_us = [over.get("pause_us") for over in _ends_of_live_attempts(timeline)]
    busy_s = max((migration.ended for migration in completed), default=timeline.zero) - timeline.zero
    hollow_stale_acks = sum(each.report["stale_acks"] for each in timeline.reported if each.vm.hollow)
    drains = floor.scored_drains(timeline)
    restarts = list(fencing.restarts(timeline))
    return {
        "completed": len(completed),
        "failed": dict(collections.Counter(str(migration.report["reason"]) for migration in failed)),
        "peak_at_once": _peak_at_once(timeline),
        "completed_per_hour": _ratio(len(completed) * 3600, busy_s),
        **_worst_drain(drains),
        "hosts_emptied": _hosts_emptied(timeline),
        "long_pauses": sum(migration.method == "long_pause" for migration in completed),
        "long_pause_ms": _spread(pause.ms for pause in timeline.pauses if pause.run and pause.is_long),
        "drain_restarts": sum(each.method == "restart" and each.relocated for each in timeline.reported),
        "time_left_error": _rounded(forecasts.worst_error(timeline)),
        "time_left_given": _rounded(forecasts.share_given(timeline)),
        "bottleneck": forecasts.usual_bottleneck(timeline),
        "tenants_kept": _rounded(tenants.goodput_kept(timeline.events["tenants"], drains)),
        "attempts_lost": _attempts_lost(timeline),
        "restart_s": _spread(restart.ran - restart.struck for restart in restarts),
        "restart_after_fence_s": _spread(max(restart.ran - restart.fenced, 0) for restart in restarts),
        "powered_off": fencing.powered_off(timeline),
        **rollouts.figures(timeline),
        "blackout_ms": _spread(real_guests.blackouts_ms(timeline)),
        "work_lost_percent": _spread(real_guests.work_lost_percent(timeline.events["worked"])),
        "pause_ms": _spread(pause.ms for pause in pauses),
        "pause_without_fault_ms": _spread(pause.ms for pause in pauses if not pause.own_faults),
        # On one clock, and so the figure to trust across machines. It includes the trip of the destination's reply.
        "pause_at_source_ms": _spread(pause_us / 1000 for pause_us in source_pauses_us if pause_us),
        **_prediction_errors(timeline),
        "pauses_undone": sum(pause.undone for pause in pauses),
        "guest_lost_ms": _spread(migration.guest_lost_ms for migration in timeline.counted_for_guest_loss()),
        "migration_s": _spread(migration.took_s for migration in completed),
        "abort_s": _spread(migration.took_s for migration in failed),
        "outage_after_heal_s": _spread(_outages_after_heal(timeline)),
        "api_ms": _spread(_api_latencies(timeline, recent=False)),
        "recent_api_ms": _spread(_api_latencies(timeline, recent=True)),
        "stale_acks": sum(not ack["accepted"] for ack in timeline.events["ack"]) + hollow_stale_acks,
        "faults": len(timeline.faults),
        "faults_missed": len(timeline.events["missed"]),
        "errors_logged": len(timeline.events["logged_error"]),
        "unexplained_errors": list(complaints.unexplained_errors(timeline)),
        "sound_hosts_called_unreachable": complaints.sound_hosts_called_unreachable(timeline),
        **_cost(timeline, completed),
        "storage_requests": next((event["requests"] for event in timeline.events["storage"]), None),
        "peak_rss_mib": {"agent": _peak_rss(timeline, "host"), "controller": _peak_rss(timeline, "controller")},
        "control_plane": control_plane.compute(timeline),
        "cells": {
            cell.name: _of_cell(timeline, cell.number) for cell in timeline.plan.cells if timeline.workload.cells > 1
        },
    }


def _of_cell(timeline: Timeline, cell: int) -> dict[str, Any]:
    """So that the sound cells do not dilute the figures of the one that faults hit."""
    return {
        **_worst_drain(floor.scored_drains(timeline, cell)),
        "api_ms": _spread(_api_latencies(timeline, recent=False, cell=cell)),
        "recent_api_ms": _spread(_api_latencies(timeline, recent=True, cell=cell)),
    }


def _rounded(value):
    return None if value is None else round(value, 4)


def _ratio(amount, base):
    return _rounded(amount / base) if amount and base else None


def _spread(values):
    values = sorted(values)
    return {name: _rounded(percentile(values, rank)) for name, rank in (("p50", 50), ("p99", 99), ("max", 100))}


def _ends_of_live_attempts(timeline: Timeline) -> list[dict[str, Any]]:
    long = {label for label, attempt in timeline.attempts.items() if attempt.migration.is_last_resort}
    return [over for over in timeline.events["attempt_over"] if over.get("attempt") not in long]


def _hosts_emptied(timeline: Timeline) -> float | None:
    """Each host as its last drain left it. One that was undrained meanwhile does not count."""
    emptied = {}
    for drain in timeline.drains.values():
        if drain.undrained >= (drain.over["t"] if drain.over else math.inf):
            occupied = {timeline.host_of(vm, timeline.drained_at(drain, vm)) for vm in timeline.plan.vms.values()}
            emptied |= {host: host not in occupied for host in drain.hosts}
    return round(sum(emptied.values()) / len(emptied), 4) if emptied else None


def _prediction_errors(timeline):
    """How much longer, and how much shorter, each switchover's pause was than its source had predicted."""
    measured = [
        over for over in _ends_of_live_attempts(timeline) if over.get("pause_us") and "predicted_pause_us" in over
    ]
    errors_ms = [(over["pause_us"] - over["predicted_pause_us"]) / 1000 for over in measured]
    return {
        "pause_over_prediction_ms": _spread(max(error, 0) for error in errors_ms),
        "pause_under_prediction_ms": _spread(max(-error, 0) for error in errors_ms),
    }


def _worst_drain(drains):
    """By its ratio; or, where there is no floor, by its time."""

    def badness(times):
        drain_s, floor_s = times
        return _ratio(drain_s, floor_s) or 0, drain_s or 0

    times = [(drain.ended - drain.asked, drain.floor_s) for drain in drains]
    drain_s, floor_s = max(times, key=badness, default=(None, None))
    return {"drain_s": _rounded(drain_s), "floor_s": _rounded(floor_s), "drain_over_floor": _ratio(drain_s, floor_s)}


def _attempts_lost(timeline):
    """Each attempt but a migration's last, and the last too if it failed and its drain tried that VM again."""
    lost, failed_before = 0, set()
    for migration in sorted(timeline.migrations, key=lambda each: each.ended):
        report = migration.report or {"attempts": 0, "drain": None}
        if attempts := max(len(migration.attempts), report["attempts"]):
            task = (report["drain"], migration.vm.name, migration.method)
            lost += attempts - 1 + (task in failed_before)
            failed_before.discard(task)
            if report["drain"] and not migration.completed:
                failed_before.add(task)
    return lost


def _peak_at_once(timeline):
    spans = [
        (attempt.streaming_from, attempt.streaming_until or timeline.last)
        for attempt in timeline.attempts.values()
        if attempt.streaming_from
    ]
    changes = sorted(change for start, end in spans if start < end for change in ((start, 1), (end, -1)))
    return max(itertools.accumulate(step for _, step in changes), default=0)


def _outages_after_heal(timeline):
    """For each time that a VM was still down when the last fault on its hosts healed: how much longer it was."""
    for down, hosts, run in _outages(timeline):
        on_its_hosts = (fault for fault in timeline.faults if fault.hits(run["vm"], *hosts))
        if heals := [fault.healed for fault in on_its_hosts if down <= fault.healed <= run["t_all"]]:
            yield run["t_all"] - max(heals)


def _outages(timeline):
    """When a VM stopped or its host crashed, the two hosts that it was between, and the `run` that ended that."""
    destinations = {id(pause.stop): pause.attempt.destination for pause in timeline.pauses if pause.attempt}
    for life in timeline.lives.values():
        for before, run in itertools.pairwise(life):
            if run["ev"] == "run":
                down = before["t"] if before["ev"] == "stop" else timeline.crashed_after(before)
                yield down, (before["host"], destinations.get(id(before), run["host"])), run


def _api_latencies(timeline, recent: bool, cell: int | None = None):
    """Those of the workload's api_clients, if it has any; else the operator's own."""
    client = "reader" if timeline.workload.api_clients else "operator"
    of_client = (calls for calls in timeline.events["api_calls"] if calls["client"] == client)
    of_client = (calls for calls in of_client if cell in (None, calls.get("cell")))
    return (ms for calls in of_client if calls.get("recent", False) == recent for ms in calls["ms"])


def _cost(timeline, completed):
    state = {migration.name: timeline.nonzero_bytes(migration.vm, migration.started) for migration in completed}
    real_state = sum(state[migration.name] for migration in completed if not migration.vm.hollow)
    sent = sum(attempt.sent_bytes for attempt in timeline.attempts.values())
    cpu_s = sum(usage["migrating_cpu_s"] for usage in timeline.events["usage"])
    return {
        "sent_over_state": _ratio(sent, sum(state.values())),
        "cpu_s_per_gib": _ratio(cpu_s, real_state / (1 << 30)),
    }


def _peak_rss(timeline, role):
    return max((usage["peak_rss_mib"] for usage in timeline.events["usage"] if usage["role"] == role), default=None)
