"""Promises 2 and 5: one running copy, which goes on from identical state, after a pause within the budget."""

import itertools
import math

from ..record import CRASHES

# Our reading of "within seconds", for a machine that may be busy.
_RESUMES_WITHIN_S = 10
# docs/runner.md: a lowered budget binds this long after it was accepted.
_RETUNE_BINDS_AFTER_S = 1


def _lives(record):
    for vm, events in record.of_vm.items():
        yield vm, [event for event in events if event["ev"] in ("run", "stop")]


def _spans(record):
    """Each `run`, and when it ended: at its `stop`, a crash of its host, or the request to delete it."""
    for vm, life in _lives(record):
        deleted = record.first_sent("DeleteVm", name=vm)
        for i, run in enumerate(life):
            if run["ev"] == "run":
                stop = next((each for each in life[i:] if each["ev"] == "stop" and each["host"] == run["host"]), None)
                crashes = [fault.t for fault in record.struck([run["host"]], run["t"], math.inf, CRASHES)]
                ends = [stop["t_all"] if stop else math.inf, *(t for t in crashes if t > run["t"])]
                yield run, min(ends), deleted


def one_copy_runs(record):
    """This also catches a VM that started afresh although only its agent was killed."""
    for vm, spans in itertools.groupby(_spans(record), key=lambda span: span[0]["vm"]):
        for (earlier, ended, _), (run, _, _) in itertools.pairwise(spans):
            yield ended <= run["t"], f"{vm} ran on {run['host']} at {run['t']} while it ran on {earlier['host']}"


def moves_keep_the_state(record):
    for vm, life in _lives(record):
        for before, run in itertools.pairwise(life):
            if run["ev"] == "run" and run["from"] == "migration":
                same = before["ev"] == "stop" and all(before[key] == run[key] for key in ("step", "digest"))
                yield same, f"{vm} arrived on {run['host']} at {run['t']}, not as it last stopped"


def state_matches_the_reference(record):
    for event in record.events("run") + record.events("hash"):
        yield (
            event["digest"] == event.get("expected"),
            f"{event['vm']} on {event['host']} at step {event['step']} differs from a VM that never moved",
        )


def live_copies_are_preferred(record):
    """A VM goes back to its disk, its boot image or an older paused copy only if a crash took the newest."""
    for vm, life in _lives(record):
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
    for _, life in _lives(record):
        for stop, run in itertools.pairwise(life):
            if stop["ev"] == "stop" and run["ev"] == "run":
                yield stop, run, record.attempt_behind(stop)


def _fits(record, stop, run, attempt):
    took, budget = run["t_all"] - stop["t"], _budget_s(record, attempt.migration, stop, run)
    return took <= budget, f"{attempt.label} paused at {stop['t']} for {took:.3f} s of {budget} s"


def pauses_fit_the_budget(record):
    for stop, run, attempt in _pauses(record):
        if not attempt:
            yield False, f"{stop['vm']} stopped on {stop['host']} at {stop['t']} in no attempt"
        elif not record.struck([attempt.source, attempt.destination], attempt.t, run["t_all"]):
            yield _fits(record, stop, run, attempt)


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
    for vm, spans in itertools.groupby(_spans(record), key=lambda span: span[0]["vm"]):
        spans = list(spans)
        for (run, ended, deleted), back in zip(spans, [span[0]["t"] for span in spans[1:]] + [math.inf]):
            if ended == math.inf or deleted < back:
                continue
            peers = [each.destination for each in record.attempts.values() if each.vm == vm and each.t < ended]
            faults = record.struck([run["host"], *peers[-1:]], ended, back)
            faults += [fault for fault in record.faults if fault.of_control_plane and fault.t < back]
            late = back - max([ended, *(fault.healed for fault in faults)])
            yield late <= _RESUMES_WITHIN_S, f"{vm}, down since {ended}, was still down {late:.1f} s after the heal"


def hosts_are_never_overbooked(record):
    changes = []
    for run, ended, deleted in _spans(record):
        if run["t"] < deleted:
            changes += [(run["t"], 1, run["host"]), (min(ended, deleted), -1, run["host"])]
    running = dict.fromkeys(record.host_specs, 0)
    for t, change, host in sorted(changes):
        running[host] += change
        yield running[host] <= record.host_specs[host]["vm_slots"], f"{host} ran {running[host]} VMs at {t}"
    for host, sightings in record.sightings["host"].items():
        fullest = max(each.value["vms"] for each in sightings)
        yield fullest <= record.host_specs[host]["vm_slots"], f"the API showed {fullest} VMs on {host}"
