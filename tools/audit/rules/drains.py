"""What a drain promises: its hosts are cordoned, its limits hold, and it finishes only when it has."""

import collections
import math

from .cordons import plain_cordons

# An attempt that was opened just before a cordon may be heard of this much later, and be over before it is withdrawn.
_IN_FLIGHT_S = 1


def _drains(record):
    """The first acceptance of each drain, and when its hosts were next asked to be undrained."""
    accepted = [call for call in record.accepted("StartDrain") if not call["request"].get("dry_run")]
    for call in {call["answer"]["name"]: call for call in reversed(accepted)}.values():
        hosts = set(call["request"]["selector"]["hosts"])
        undrains = [each for each in record.calls("UndrainHosts") if hosts & set(each["request"]["selector"]["hosts"])]
        yield call, hosts, min((each["t_call"] for each in undrains if each["t"] > call["t"]), default=math.inf)


def _cordons(record):
    return [*_drains(record), *plain_cordons(record)]


def drained_hosts_are_cordoned(record):
    """So are those that were cordoned with no drain."""
    arrivals = record.arrivals()
    for call, hosts, undrained in _cordons(record):
        drained = call["t"]
        for host in hosts:
            for seen in record.sightings["host"][host]:
                if drained < seen.asked and seen.t < undrained:
                    yield seen.value["cordoned"], f"{host} was drained at {drained}, yet not cordoned at {seen.t}"
        for run, attempt in arrivals:
            if attempt and run["host"] in hosts and drained < run["t"] < undrained:
                yield (
                    _was_in_flight(record, attempt, drained),
                    f"{attempt.label} moved onto {run['host']}, which had been drained since {drained}",
                )


def _was_in_flight(record, attempt, drained):
    """Whether it could have been opened before the cordon. Not if an operator asked for its migration after that."""
    starts = [call for call in record.accepted("StartMigration") if call["answer"]["name"] == attempt.migration]
    if starts:
        asked = record.first_sent("StartMigration", idempotency_key=starts[0]["request"]["idempotency_key"])
        if drained < asked:
            return False
    ends = [attempt.source, attempt.destination]
    return attempt.t < drained + _IN_FLIGHT_S or record.disturbed(ends, drained, attempt.t)


def drain_limits_hold(record):
    limits = {call["answer"]["name"]: call["request"].get("limits", {}) for call, _, _ in _drains(record)}
    for call in record.accepted("ListMigrations"):
        running = [each for each in call["answer"]["migrations"] if each["state"] == "RUNNING" and each["drain"]]
        running = [{**each, "rack": record.host_specs[each["source"]]["rack"]} for each in running]
        for limit, key in (("parallel", "drain"), ("per_host", "source"), ("per_rack", "rack")):
            for (drain, _), count in collections.Counter((each["drain"], each[key]) for each in running).items():
                if most := limits.get(drain, {}).get(limit):
                    yield count <= most, f"{drain} ran {count} migrations at {call['t']}; its `{limit}` is {most}"


def paused_drains_start_nothing(record):
    for pause in record.accepted("PauseDrain"):
        name = pause["request"]["name"]
        resumes = (call["t_call"] for call in record.calls("ResumeDrain", name=name) if call["t"] > pause["t"])
        resumed = min(resumes, default=math.inf)
        started = [
            {each["name"] for each in call["answer"]["migrations"] if each["attempts"]}
            for call in record.accepted("ListMigrations", filter={"drain": name})
            if pause["t"] < call["t_call"] and call["t"] < resumed
        ]
        if started:
            yield started[0] == started[-1], f"{name}, paused at {pause['t']}, started {started[-1] - started[0]}"
        for seen in record.sightings["drain"][name]:
            if pause["t"] < seen.asked and seen.t < resumed:
                yield seen.value["state"] != "RUNNING", f"{name}, paused at {pause['t']}, was running at {seen.t}"


def finished_drains_are_empty(record):
    """An INCOMPLETE one is too, but for the VMs that it lists as blocked."""
    for call, hosts, undrained in _drains(record):
        name = call["answer"]["name"]
        finished = [
            seen for seen in record.sightings["drain"][name] if seen.value["state"] in ("FINISHED", "INCOMPLETE")
        ]
        if not finished:
            continue
        blockers = finished[0].value["blockers"] if finished[0].value["state"] == "INCOMPLETE" else []
        blocked = {each["vm"] for each in blockers if each["failure"]["reason"] != "REASON_NONE"}
        for listing in record.accepted("ListVms"):
            if finished[0].t < listing["t_call"] and listing["t"] < undrained:
                left = {
                    vm["name"] for vm in listing["answer"]["vms"] if vm["host"] in hosts and vm["state"] != "DELETING"
                }
                yield left <= blocked, f"{name} had finished by {finished[0].t}, yet left {left - blocked}"


def drain_states_match_the_counts(record):
    """FINISHED means that every VM has moved, and INCOMPLETE that one has not. Neither ever changes."""
    for name, sightings in record.sightings["drain"].items():
        endings = {seen.value["state"] for seen in sightings} - {"RUNNING", "PAUSED"}
        yield len(endings) <= 1, f"{name} ended in more than one way: {endings}"
        for drain in (seen.value for seen in sightings if seen.value["state"] in ("FINISHED", "INCOMPLETE")):
            all_moved = drain["vms_moved"] == drain["vms_total"] and not drain["blockers"]
            yield (
                all_moved == (drain["state"] == "FINISHED"),
                f"{name} was {drain['state']} with {drain['vms_moved']} of {drain['vms_total']} VMs moved",
            )


def hosts_called_safe_stay_empty(record):
    """From when a host is first called safe to reboot until it is undrained, no VM starts on it or is listed there."""
    for call, hosts, undrained in _cordons(record):
        for host in hosts:
            sightings = (seen for seen in record.sightings["host"][host] if call["t"] < seen.asked)
            safe = min((seen.t for seen in sightings if seen.value["safe_to_reboot"]), default=math.inf)
            for run in record.events("run"):
                if safe < run["t"] < undrained:
                    yield run["host"] != host, f"{host} was called safe to reboot at {safe}, yet ran {run['vm']}"
            for listing in record.accepted("ListVms"):
                if safe < listing["t_call"] and listing["t"] < undrained:
                    held = [vm["name"] for vm in listing["answer"]["vms"] if vm["host"] == host]
                    yield not held, f"{host} was called safe to reboot at {safe}, yet held {held}"


def final_reasons_are_not_retried(record):
    final = ("REASON_STALLED", "REASON_PAUSE_BUDGET", "REASON_LEGACY_REGROWTH", "REASON_INCOMPATIBLE")
    tries = collections.defaultdict(list)
    listed = record.finally_listed("ListMigrations", "migrations")
    for migration in sorted(listed, key=lambda each: each["name"]):
        if migration["drain"]:
            tries[migration["drain"], migration["vm"], migration["source"]].append(migration)
    for (drain, vm, _), migrations in tries.items():
        reasons = [each["failure"]["reason"] for each in migrations[:-1] if each["state"] == "FAILED"]
        yield not set(reasons) & set(final), f"{drain} tried {vm} again after {reasons}"
