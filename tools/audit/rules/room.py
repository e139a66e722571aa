"""Baton moves a VM aside by itself only while another needs the room, and calls that off only once it does not."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from ..record import AFTERMATH_S, Record, Sighting

Resource = dict[str, Any]
_UNDER_WAY = ("QUEUED", "RUNNING", "PAUSED")


@dataclass(frozen=True)
class _Need:
    """One reason for a VM to leave its host: its migration, a drain, or the host's end."""

    earliest_start: float
    # It had not ended by the first of these times, and had by the second.
    lasted_until: float
    over_by: float


def room_is_made_only_while_needed(record: Record) -> Iterator[tuple[bool, str]]:
    for migration in record.finally_listed("ListMigrations", "migrations"):
        waiting = migration.get("makes_room_for")
        has_cause = not waiting or (waiting != migration["vm"] and bool(_needs_behind(record, migration)))
        yield has_cause, f"{migration['name']} makes room for {waiting}, which did not need it then"


def may_be_called_off(record: Record, aside: Resource, by: float) -> bool:
    """Whether the VM that the room was for may have stopped needing it by then."""
    waiting, (since, _) = aside["makes_room_for"], _when_needed(record, aside)
    if record.first_sent("DeleteVm", name=waiting) < by:
        return True
    for run in (each for each in record.of_vm[waiting] if each["ev"] == "run" and each["from"] != "resume"):
        # A VM has its new host a little before it runs there, or long before if a fault is in the way.
        if since <= run["t"] and (run["t"] <= by + AFTERMATH_S or record.disturbed([run["host"]], by, run["t"])):
            return True
    return any(need.lasted_until < by for need in _needs_behind(record, aside))


def _when_needed(record: Record, aside: Resource) -> tuple[float, float]:
    """Two times between which the move was queued. A watch is always open, and only a fault holds its news up."""
    name = aside["name"]
    watched = [each["t"] for each in record.events("watched") if each["migration"]["name"] == name]
    until = min(watched + [each.t for each in [*record.sightings["migration"][name], *record.attempts_of[name]]])
    since = until - AFTERMATH_S
    for fault in sorted(record.faults, key=lambda each: -each.healed):
        if fault.of_control_plane and fault.overlaps(since, until):
            since = min(since, fault.t - AFTERMATH_S)
    return since, until


def _needs_behind(record: Record, aside: Resource) -> list[_Need]:
    waiting, (since, until) = aside["makes_room_for"], _when_needed(record, aside)
    hosts = _hosts_between(record, waiting, since, until)
    needs = [_Need(fault.t, math.inf, math.inf) for fault in record.struck(hosts, 0, until, ["destroy"])]
    for call in record.accepted("StartDrain"):
        if not call["request"].get("dry_run") and hosts & set(call["request"]["selector"]["hosts"]):
            needs.append(_need_of(record, call, record.sightings["drain"][call["answer"]["name"]]))
    for call in record.accepted("StartMigration", vm=waiting):
        needs.append(_need_of(record, call, record.sightings["migration"][call["answer"]["name"]]))
    return [need for need in needs if need.earliest_start <= until and need.over_by >= since]


def _need_of(record: Record, start: Resource, sightings: list[Sighting]) -> _Need:
    asked = record.first_sent(start["method"], idempotency_key=start["request"]["idempotency_key"])
    lasted_until = max((each.asked for each in sightings if each.value["state"] in _UNDER_WAY), default=asked)
    # A cancelled drain's migrations may outlast it.
    name = start["answer"]["name"]
    its_migrations = [
        seen for seen in record.sightings["migration"].values() if seen and seen[0].value["drain"] == name
    ]
    return _Need(asked, lasted_until, max(map(_over_by, [sightings, *its_migrations])))


def _over_by(sightings: list[Sighting]) -> float:
    over = (each.t for each in sightings if each.value["state"] not in (*_UNDER_WAY, "CLEANING_UP"))
    return min(over, default=math.inf)


def _hosts_between(record: Record, vm: str, since: float, until: float) -> set[str]:
    """Those that the VM ran on at some time in between, or that the API then gave as its host."""
    runs = [each for each in record.of_vm[vm] if each["ev"] == "run" and each["t"] <= until]
    hosts = {run["host"] for run in runs[max(sum(run["t"] <= since for run in runs) - 1, 0) :]}
    seen = [each for each in record.sightings["vm"].get(vm, []) if each.asked <= until]
    return hosts | {each.value["host"] for each in seen if each.t >= since or not runs}
