"""Promises 3 and 4: how a migration ends, and what is true by the time that anyone is told."""

import collections

from ..record import AFTERMATH_S, CRASHES
from . import room

# workloads/README.md: how late a pause may begin, and a migration be reported, after its deadline.
_PAUSE_GRACE_S = 1
_REPORT_GRACE_S = 5
_EASY_BYTES_PER_S = 2**20
_AMPLE_DEADLINE_MS = 10_000
_AMPLE_BUDGET_MS = 300


def _hosts(record, migration):
    ends = {host for each in record.attempts_of[migration["name"]] for host in (each.source, each.destination)}
    return ends | {migration["source"], migration["destination"]}


def _arrivals_by_migration(record):
    arrivals = collections.defaultdict(list)
    for run, attempt in record.arrivals():
        arrivals[attempt and attempt.migration].append(run)
    return arrivals


def _runs_since_it_was_seen(record, report):
    """The run of its VM that was the latest when the migration was first seen, and those that followed."""
    seen = min(each.t for each in [report, *record.sightings["migration"][report.value["name"]]])
    runs = [run for run in record.of_vm[report.value["vm"]] if run["ev"] == "run"]
    return runs[max(sum(run["t"] <= seen for run in runs) - 1, 0) :]


def completed_only_once_it_runs(record):
    arrivals = _arrivals_by_migration(record)
    for report in record.first_seen("COMPLETED"):
        name, destination = report.value["name"], report.value["destination"]
        # A restored store may not know which migration took the VM there.
        runs = _runs_since_it_was_seen(record, report) if record.lost_records else []
        yield (
            any(run["host"] == destination and run["t_all"] <= report.t for run in arrivals[name] + runs),
            f"{name} was reported completed at {report.t}, before it ran on {destination}",
        )


def failed_means_not_moved(record):
    arrivals = _arrivals_by_migration(record)
    for report in record.first_seen("FAILED"):
        name = report.value["name"]
        moved = [run["host"] for run in arrivals[name] if not record.crashed(run["host"], run["t"], report.t)]
        yield not moved, f"{name} was reported failed at {report.t}, but moved its VM to {moved}"


def failed_only_when_clean(record):
    """By the agents' word. One that has died since has nothing left to say; the probes cover its VMs' processes."""
    for report in record.first_seen("FAILED"):
        for attempt in record.attempts_of[report.value["name"]]:
            for host, began in attempt.began.items():
                died = any(fault.t >= began for fault in record.struck([host], began, report.t, ("kill", *CRASHES)))
                yield (
                    died or host in attempt.over and attempt.over[host] <= report.t,
                    f"{attempt.migration} was reported failed at {report.t} while {host} held {attempt.label}",
                )


def failure_leaves_nothing_behind(record):
    """By the word of the VM's processes, unless its next migration has begun."""
    for probe in record.events("probe"):
        migration = record.migration(probe["migration"])
        attempts = record.attempts_of[migration["name"]]
        later = (each for each in record.attempts.values() if each.vm == probe["vm"] and each not in attempts)
        if not attempts or any(attempts[0].t < each.t <= probe["t"] for each in later):
            continue
        for host, found in probe["found"].items():
            if host in _hosts(record, migration):
                at_ease = found["state"] == "running" and not found["tracking"] and not found["throttle_percent"]
                recovering = record.crashed(attempts[-1].source, attempts[0].t - AFTERMATH_S, probe["t"])
                yield at_ease or recovering, f"{migration['name']} had failed by {probe['t']}, yet {host} had {found}"


def reasons_are_true(record):
    for report in record.first_seen("FAILED"):
        migration = report.value
        name, failure = migration["name"], migration.get("failure", {})
        hosts = _hosts(record, migration)
        # A watch may report its end before any call has shown it.
        began = min(each.t for each in [report, *record.sightings["migration"][name][:1], *record.attempts_of[name]])
        struck = record.struck_vm(migration["vm"], hosts, began - AFTERMATH_S, report.t)
        possible = {
            "REASON_NONE": False,
            # An undrain cancels too.
            "REASON_CANCELLED": migration["drain"]
            or (migration.get("makes_room_for") and room.may_be_called_off(record, migration, report.t))
            or record.first_sent("CancelMigration", name=name) < report.t,
            "REASON_PEER_LOST": struck,
            "REASON_CHECKSUM": any(fault.kind == "corrupt" for fault in struck),
            "REASON_DEVICE": struck,
            "REASON_LEGACY_REGROWTH": any(_is_legacy(record, host) for host in hosts - {""}),
        }
        yield (
            failure.get("detail") and possible.get(failure["reason"], True),
            f"{name} failed by {report.t} for no such cause: {failure}",
        )


def _is_easy(spec):
    """It writes little, and whatever regrows does so only a few times."""
    regrowths = [each for group in spec.get("devices", []) for each in group.get("behaviour", {}).get("regrow", [])]
    writes = spec.get("behaviour", {}).get("dirty_bytes_per_s", 0)
    return writes < _EASY_BYTES_PER_S and all(each.get("times") for each in regrowths)


def _its_kind_was_destroyed(record, migration, until):
    """Each other host that has its devices was destroyed, while one that lacks them was left."""
    needs = {group["model"] for group in record.specs[migration["vm"]].get("devices", [])}
    fit = {host for host, spec in record.host_specs.items() if needs.issubset(spec["device_models"])}
    return len(fit) < len(record.host_specs) and all(
        record.struck([host], 0, until, ["destroy"]) for host in fit - {migration["source"]}
    )


def easy_migrations_complete(record):
    """Given time. Without this rule, a service that refused everything would pass."""
    for report in record.endings():
        migration, attempts = report.value, record.attempts_of[report.value["name"]]
        settings, reason = migration["settings"], migration.get("failure", {}).get("reason")
        ample = int(settings["deadline_ms"]) >= _AMPLE_DEADLINE_MS and settings["pause_budget_ms"] >= _AMPLE_BUDGET_MS
        if not attempts or not ample or not _is_easy(record.specs[migration["vm"]]):
            continue
        if not record.struck_vm(migration["vm"], _hosts(record, migration), attempts[0].t - AFTERMATH_S, report.t):
            delayed = reason == "REASON_DEADLINE" and record.control_plane_struck(attempts[0].t, report.t)
            excused = reason in ("REASON_CANCELLED", "REASON_NO_CAPACITY", "REASON_LEGACY_REGROWTH") or delayed
            if reason == "REASON_INCOMPATIBLE":
                excused = _its_kind_was_destroyed(record, migration, report.t)
            yield migration["state"] == "COMPLETED" or excused, f"{migration['name']}: {migration.get('failure')}"


def a_throttle_needs_leave(record):
    throttled = {each["attempt"] for each in record.events("throttled")}
    for attempt in record.attempts.values():
        if record.migration(attempt.migration)["settings"].get("max_throttle_percent") == 0:
            yield attempt.label not in throttled, f"{attempt.label} was throttled, which its settings forbid"


def deadlines_are_kept(record):
    yield from _switchovers_are_in_time(record)
    yield from _reports_are_in_time(record)


def _switchovers_are_in_time(record):
    for switch in record.events("switchover"):
        attempt = record.attempts[switch["attempt"]]
        began, heard = record.attempts_of[attempt.migration][0].t, attempt.began[attempt.source]
        late = switch["t"] - began - int(record.migration(attempt.migration)["settings"]["deadline_ms"]) / 1000
        if not record.struck([attempt.source], heard, switch["t"], ["pause"]):
            yield late <= _PAUSE_GRACE_S, f"{switch['attempt']} switched over {late:.1f} s after its deadline"


def _reports_are_in_time(record):
    for report in record.endings():
        migration, attempts = report.value, record.attempts_of[report.value["name"]]
        if attempts and not record.disturbed(_hosts(record, migration), attempts[0].t, report.t):
            late = report.t - attempts[0].t - int(migration["settings"]["deadline_ms"]) / 1000
            yield late <= _REPORT_GRACE_S, f"{migration['name']} ended {late:.1f} s after its deadline"


def cancels_are_obeyed(record):
    """No attempt is opened after one, and one that is open switches over only if the word was still on its way."""
    switched = {each["attempt"]: each["t"] for each in record.events("switchover")}
    for cancel in record.accepted("CancelMigration"):
        name = cancel["request"]["name"]
        more = record.migration(name)["attempts"] - cancel["answer"]["attempts"]
        yield more <= 0, f"{name} made {more} more attempts after it was cancelled at {cancel['t']}"
        for attempt in record.attempts_of[name]:
            late = switched.get(attempt.label, 0) - cancel["t"]
            if late > _PAUSE_GRACE_S and not record.disturbed([attempt.source], cancel["t"], cancel["t"] + late):
                yield False, f"{attempt.label} switched over {late:.1f} s after it was cancelled"


def no_settings_once_it_is_over(record):
    """A repeat of a call that was accepted in time is answered again, so this goes by when the first was sent."""
    for call in record.calls("UpdateMigration"):
        request = call["request"]
        sent = record.first_sent("UpdateMigration", idempotency_key=request["idempotency_key"])
        seen = record.sightings["migration"][request["name"]]
        if any(each.t < sent and each.value["state"] not in ("QUEUED", "RUNNING") for each in seen):
            yield call["status"] != "OK", f"{request['name']} took new settings at {call['t']}, when it was over"


def _is_legacy(record, host):
    return record.host_specs[host]["protocol"] == "PROTOCOL_LEGACY"


def destinations_are_suitable(record):
    pinned = {call["answer"]["name"]: call["request"].get("destination") for call in record.accepted("StartMigration")}
    for run in record.events("run"):
        needs = {group["model"] for group in record.specs[run["vm"]].get("devices", [])}
        offers = record.host_specs[run["host"]]["device_models"]
        yield needs.issubset(offers), f"{run['vm']} ran on {run['host']}, which lacks its devices"
    for attempt in record.attempts.values():
        regrows = any(group.get("can_regrow") for group in record.specs[attempt.vm].get("devices", []))
        both_legacy = _is_legacy(record, attempt.source) and _is_legacy(record, attempt.destination)
        yield not (regrows and both_legacy), f"{attempt.label} paired two legacy hosts for a device that regrows"
        asked = pinned.get(attempt.migration)
        yield asked in (None, attempt.destination), f"{attempt.label} went to {attempt.destination}, not to {asked}"
