"""Promises 2 and 5: one running copy, which goes on from identical state, after a pause within the budget."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass

from ..record import CRASHES, LOSSES_OF_RECORDS, Record

# Our reading of "within seconds", for a machine that may be busy.
_RESUMES_WITHIN_S = 10
# workloads/README.md: a lowered budget binds this long after it was accepted.
_RETUNE_BINDS_AFTER_S = 1


@dataclass(frozen=True)
class _Span:
    """From a `run` until its `stop`, or a crash of its host."""

    host: str
    began: float
    ended: float


def _spans(record):
    """Each VM, with the spans in which it ran."""
    for vm, life in record.lives():
        yield vm, [_span(record, run, life[i:]) for i, run in enumerate(life) if run["ev"] == "run"]


def _span(record, run, later):
    host, began = run["host"], run["t"]
    stopped = next((each["t_all"] for each in later if each["ev"] == "stop" and each["host"] == host), math.inf)
    crashes = [fault.t for fault in record.struck([host], began, math.inf, CRASHES) if fault.t > began]
    return _Span(host, began, min([stopped, *crashes]))


def one_copy_runs(record):
    """This also catches a VM that started afresh although only its agent was killed."""
    for vm, spans in _spans(record):
        for old, new in itertools.pairwise(spans):
            yield old.ended <= new.began, f"{vm} ran on {new.host} at {new.began} while it ran on {old.host}"


def no_claim_is_refused(record: Record) -> Iterator[tuple[bool, str]]:
    """Until records are lost, a refusal hides a bug which would have run the VM twice. The audit's fences are true."""
    lost = min((fault.t for fault in record.faults if fault.kind in LOSSES_OF_RECORDS), default=math.inf)
    for event in record.events("run") + record.events("claim_refused"):
        if event["t"] < lost:
            yield event["ev"] == "run", f"{event['host']} was refused {event['vm']} at {event['t']}"


def moves_keep_the_state(record):
    for vm, life in record.lives():
        for before, run in itertools.pairwise(life):
            if run["ev"] == "run" and run["from"] == "migration":
                same = before["ev"] == "stop" and all(before[key] == run[key] for key in ("step", "digest"))
                yield same, f"{vm} arrived on {run['host']} at {run['t']}, not as it last stopped"


def state_matches_the_reference(record):
    """A device that hangs as a pause begins gives no digest for that step. Its VM's later events are judged."""
    for event in record.events("run") + record.events("hash"):
        if event.get("from") == "resume" and event.get("late_devices"):
            hangs = record.struck([event["host"]], event["t"], event["t_all"], ["hang_device"])
            if any(not fault.spares(event["vm"]) for fault in hangs):
                continue
        yield (
            event["digest"] == event.get("expected"),
            f"{event['vm']} on {event['host']} at step {event['step']} differs from a VM that never moved",
        )


def live_copies_are_preferred(record):
    """A VM goes back to its disk, its boot image or an older paused copy only if a crash took the newest."""
    for vm, life in record.lives():
        runs = [event for event in life if event["ev"] == "run"]
        for earlier, run in itertools.pairwise(runs):
            if run["from"] != "migration" and (run["from"], run["host"]) != ("resume", earlier["host"]):
                yield (
                    record.crashed(earlier["host"], earlier["t"], run["t"]),
                    f"{vm} began by {run['from']} at {run['t']}, though {earlier['host']} had not crashed",
                )


def _budget_s(record, migration, stop, run):
    retunes = [call for call in record.calls("UpdateMigration", name=migration) if call["t_call"] < run["t"]]
    shown = [each.value["settings"]["pause_budget_ms"] for each in record.sightings["migration"][migration]]
    budgets = shown[:1] + [call["request"]["settings"]["pause_budget_ms"] for call in retunes]
    bound = [call for call in retunes if call["status"] == "OK" and call["t"] + _RETUNE_BINDS_AFTER_S < stop["t"]]
    return (bound[-1]["request"]["settings"]["pause_budget_ms"] if bound else max(budgets, default=300)) / 1000


def _pauses(record):
    for _, life in record.lives():
        for stop, run in itertools.pairwise(life):
            if stop["ev"] == "stop" and run["ev"] == "run":
                yield stop, run, record.attempt_behind(stop)


def _held_s(record, stop, run, attempt):
    """For how long the runner held the grant up at its test points, which it also does when it strikes elsewhere or not at all.

    A hold before the VM gave up excuses nothing, since the watchdog covers that.
    """
    during = [each for each in record.of_vm[attempt.vm] if stop["t"] <= each["t"] <= run["t"]]
    gave_up = min((each["t"] for each in during if each["ev"] == "gave_up"), default=math.inf)
    handovers = (each for each in during if each["ev"] == "attempt" and each.get("phase") == "handover")
    granted = min((each["t"] for each in handovers if each["role"] == "destination"), default=run["t"])
    needed_until = {attempt.source: granted, attempt.destination: run["t"]}
    held_s, counted_until = 0, gave_up
    for hold in record.events("held"):
        began, ended = max(hold["t"], counted_until), min(hold["until"], needed_until.get(hold["host"], -math.inf))
        if began < ended:
            held_s, counted_until = held_s + ended - began, ended
    return held_s


def _fits(record, stop, run, attempt, held_s=0):
    took, budget = run["t_all"] - stop["t"] - held_s, _budget_s(record, attempt.migration, stop, run)
    return took <= budget, f"{attempt.label} paused at {stop['t']} for {took:.3f} s of {budget} s"


def pauses_fit_the_budget(record):
    for stop, run, attempt in _pauses(record):
        if not attempt:
            yield False, f"{stop['vm']} stopped on {stop['host']} at {stop['t']} in no attempt"
        elif not record.struck_vm(attempt.vm, [attempt.source, attempt.destination], attempt.t, run["t_all"]):
            yield _fits(record, stop, run, attempt, _held_s(record, stop, run, attempt))


def only_a_handover_stretches_a_pause(record):
    """Until it gives up, a VM resumes in time, whatever has become of its agent, its link or its destination."""
    granted = {each["attempt"] for each in record.events("attempt") if each.get("phase") == "handover"}
    switched = {each["attempt"]: each["t"] for each in record.events("switchover")}
    for stop, run, attempt in _pauses(record):
        if not attempt or attempt.label in granted:
            continue
        frozen = record.struck([attempt.source], stop["t"], run["t_all"], ("pause", *CRASHES))
        # An agent that is killed just as its VM gives up never tells of the handover.
        kills = record.struck([attempt.source], stop["t"], run["t_all"], ["kill"])
        if not frozen and not any(kill.t > switched.get(attempt.label, math.inf) for kill in kills):
            yield _fits(record, stop, run, attempt)


def every_vm_resumes(record):
    """Soon after the last fault that could have kept it down has healed."""
    for vm, spans in _spans(record):
        deleted = record.first_sent("DeleteVm", name=vm)
        for span, following in itertools.pairwise([*spans, None]):
            back = following.began if following else math.inf
            if span.ended < math.inf and back <= deleted:
                late = back - _free_to_resume(record, vm, span, back)
                yield (
                    late <= _RESUMES_WITHIN_S,
                    f"{vm}, down since {span.ended}, was still down {late:.1f} s after the heal",
                )


def _free_to_resume(record, vm, span, back):
    """When the faults had healed: of its host, of its last attempt's destination, and of the control plane."""
    peers = [each.destination for each in record.attempts.values() if each.vm == vm and each.t < span.ended]
    faults = record.struck([span.host, *peers[-1:]], span.ended, back)
    faults += [fault for fault in record.faults if fault.of_control_plane and fault.t < back]
    return max([span.ended, *(fault.healed for fault in faults)])


def hosts_are_never_overbooked(record):
    changes = []
    for vm, spans in _spans(record):
        deleted = record.first_sent("DeleteVm", name=vm)
        for span in spans:
            if span.began < deleted:
                changes += [(span.began, 1, span.host), (min(span.ended, deleted), -1, span.host)]
    running = dict.fromkeys(record.host_specs, 0)
    for t, change, host in sorted(changes):
        running[host] += change
        yield running[host] <= record.host_specs[host]["vm_slots"], f"{host} ran {running[host]} VMs at {t}"
    for host, sightings in record.sightings["host"].items():
        fullest = max(each.value["vms"] for each in sightings)
        yield fullest <= record.host_specs[host]["vm_slots"], f"the API showed {fullest} VMs on {host}"
