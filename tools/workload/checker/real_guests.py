"""What the clients of real guests saw."""

import collections
from collections.abc import Iterator

from .timeline import Timeline

# Shorter waits are not recorded.
_LEAST_WAIT_MS = 5.0


def connections_survive(timeline: Timeline) -> Iterator[str]:
    """Only a restart of the guest breaks one. The client may hear of that from the guest before it reads the event."""
    for broken in timeline.events["connection_broken"]:
        runs = [event for event in timeline.lives[broken["vm"]] if event["ev"] == "run" and event["t"] <= broken["t"]]
        if runs[-1]["from"] != "restart":
            yield f"a connection to {broken['vm']} broke {timeline.at(broken['t'])}"


def blackouts_ms(timeline: Timeline) -> Iterator[float]:
    """For each migration of a real guest that met no fault: the longest that its client waited for an answer."""
    waits = collections.defaultdict(list)
    for wait in timeline.events["waited"]:
        waits[wait["vm"]].append(wait)
    for migration in timeline.reported:
        if migration.vm.is_real_guest and migration.attempts and not migration.own_faults:
            during = (
                (wait["t"] - wait["t_call"]) * 1000
                for wait in waits[migration.vm.name]
                if wait["t_call"] <= migration.ended and migration.started <= wait["t"]
            )
            yield max(during, default=_LEAST_WAIT_MS)
