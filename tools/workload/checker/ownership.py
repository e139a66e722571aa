"""Promise 2: at most one host runs a VM, and it goes on from exactly the state that it had."""

import itertools
from collections.abc import Iterator

from .timeline import Timeline


def one_runner_at_a_time(timeline):
    """A paused host still runs its VMs, since it will wake unaware. Only a stop or a crash ends a run."""
    for vm, life in timeline.lives.items():
        for before, event in itertools.pairwise(life):
            what = f"{vm} {'ran' if event['ev'] == 'run' else 'stopped'} on {event['host']} {timeline.at(event['t'])}"
            latest = event["t"] + timeline.clock_error_s
            if event["ev"] == "stop":
                if before["ev"] != "run" or before["host"] != event["host"]:
                    yield f"{what}, where it was not running"
            elif before["ev"] == "run" and timeline.crashed_after(before) > latest:
                yield f"{what}, but had not stopped on {before['host']}"
            elif before["ev"] == "stop" and latest < before["t_all"]:
                yield f"{what}, before all of it had stopped on {before['host']}"


def runs_have_a_cause(timeline):
    """A VM is recovered only after a crash took its copy, and is resumed only from a copy that no crash took."""
    for vm, life in timeline.lives.items():
        stop = None
        for before, run in itertools.pairwise(life):
            stop = before if before["ev"] == "stop" else stop
            if run["ev"] == "stop":
                continue
            what = f"{vm} ran on {run['host']} from {run['from']} {timeline.at(run['t'])}"
            if run["from"] in ("checkpoint", "replay", "restart"):
                if timeline.crashed_after(before) > run["t"] + timeline.clock_error_s:
                    yield f"{what}, but no crash had taken its copy on {before['host']}"
            elif run["from"] == "resume" and stop:
                if stop["host"] != run["host"] or timeline.crashed_after(stop) < run["t"] - timeline.clock_error_s:
                    yield f"{what}, but that host had no paused copy"


def no_claim_refused(timeline: Timeline) -> Iterator[str]:
    """A run loses no records and makes no false fence. So a refusal hides a bug, which would have run the VM twice."""
    for refusal in timeline.events["claim_refused"]:
        yield f"{refusal['host']} was refused {refusal['vm']} {timeline.at(refusal['t'])}: {refusal['detail']}"


def epochs_rise(timeline):
    """A destination that crashes before the store knows of its run does not use up that epoch."""
    for vm, life in timeline.lives.items():
        runs = [event for event in life if event["ev"] == "run"]
        cut_short = {id(run) for run, after in itertools.pairwise(life) if run["ev"] == after["ev"] == "run"}
        counted = [run for run in runs if not (id(run) in cut_short and run["from"] == "migration")]
        for before, run in itertools.pairwise(counted):
            least = before["epoch"] if run["host"] == before["host"] else before["epoch"] + 1
            if run["epoch"] < least:
                yield f"{vm} ran on {run['host']} in epoch {run['epoch']}, after a run in epoch {before['epoch']}"


def runs_go_on_from_identical_state(timeline):
    for vm, life in timeline.lives.items():
        stop = None
        for run in life[1:]:
            if run["ev"] == "stop":
                stop = run
                continue
            what = f"{vm} ran on {run['host']} from {run['from']} {timeline.at(run['t'])} with {_state(run)}"
            # A paused copy that resumes at a later step has replayed inputs, so it too is held to the reference.
            caught_up = run["from"] == "resume" and "expected" in run
            if run["from"] == "boot":
                yield f"{what}, blank, although it had run before"
            elif run["from"] == "restart":
                if not timeline.plan.vms[vm].is_real_guest:
                    yield f"{what}, although only a real guest may lose its memory"
            elif caught_up or run["from"] in ("checkpoint", "replay"):
                if run["digest"] != run.get("expected"):
                    yield f"{what}, but the reference has {run.get('expected')}"
            elif not stop or _state(stop) != _state(run):
                yield f"{what}, but it had stopped with {_state(stop) if stop else 'nothing'}"
            # After a migration the source keeps its copy, in case the destination dies before the store knows.
            stop = stop if run["from"] == "migration" else None


def audits_match_the_reference(timeline):
    for audit in timeline.events["audit"]:
        if audit["digest"] != audit.get("expected"):
            yield f"{audit['vm']} ended with {_state(audit)}, but the reference has {audit.get('expected')}"


def completed_migrations_not_rolled_back(timeline):
    """To report a migration completed is to confirm the step at which its VM arrived."""
    for migration in timeline.reported:
        arrivals = [pause.run for pause in migration.pauses if pause.moved]
        if not (migration.completed and arrivals):
            continue
        for run in timeline.lives[migration.vm.name]:
            if run["ev"] == "run" and run["t"] > arrivals[-1]["t"] and run["step"] < arrivals[-1]["step"]:
                yield (
                    f"{run['vm']} ran from step {run['step']} {timeline.at(run['t'])}, "
                    f"but {migration.name} had taken it to step {arrivals[-1]['step']}"
                )


def all_audited(timeline):
    if timeline.ran_to_its_end:
        audited = {audit["vm"] for audit in timeline.events["audit"]}
        yield from (f"{vm.name} was not running at the end" for vm in timeline.plan.real_vms if vm.name not in audited)


def _state(event):
    return f"digest {event['digest']} at step {event['step']}"
