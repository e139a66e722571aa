"""What the clients of real guests saw."""

import collections
from collections.abc import Iterator
from typing import Any

from .timeline import Timeline

# Shorter waits are not recorded.
_LEAST_WAIT_MS = 5.0
# Over less, a guest's pace is mostly noise.
_SHORTEST_PACE_S = 0.5


def connections_survive(timeline: Timeline) -> Iterator[str]:
    """Only a restart of the guest breaks one. The client may hear of that from the guest before it reads the event."""
    for broken in timeline.events["connection_broken"]:
        runs = [event for event in timeline.lives[broken["vm"]] if event["ev"] == "run" and event["t"] <= broken["t"]]
        restarts = (each for each in timeline.reported if each.method == "restart" and each.vm.name == broken["vm"])
        if runs[-1]["from"] != "restart" and not any(each.started <= broken["t"] <= each.ended for each in restarts):
            yield f"a connection to {broken['vm']} broke {timeline.at(broken['t'])}"


def blackouts_ms(timeline: Timeline) -> Iterator[float]:
    """For each live migration of a real guest that met no fault: the longest that its client waited for an answer."""
    for migration in timeline.reported:
        is_plain = not (migration.own_faults or migration.is_last_resort)
        if migration.vm.is_real_guest and migration.attempts and is_plain:
            yield longest_wait_ms(timeline.events["waited"], migration.vm.name, migration.started, migration.ended)


def longest_wait_ms(waits: list[dict[str, Any]], vm: str, start: float, end: float) -> float:
    during = (wait for wait in waits if wait["vm"] == vm and wait["t_call"] <= end and start <= wait["t"])
    return max(((wait["t"] - wait["t_call"]) * 1000 for wait in during), default=_LEAST_WAIT_MS)


def work_lost_percent(counts: list[dict[str, Any]]) -> Iterator[float]:
    """For each guest's first attempt: how much more slowly it wrote its pages than it had until then."""
    by_vm = collections.defaultdict(list)
    for count in counts:
        by_vm[count["vm"]].append(count)
    for booted, began, ended in (each[:3] for each in by_vm.values() if len(each) >= 3 and not each[0]["migrating"]):
        before, during = began["pages"] - booted["pages"], ended["pages"] - began["pages"]
        if before > 0 and during >= 0 and began["t"] - booted["t"] >= _SHORTEST_PACE_S:
            yield 100 * (1 - during / (ended["t"] - began["t"]) * (began["t"] - booted["t"]) / before)
