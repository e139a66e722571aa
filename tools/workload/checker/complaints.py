"""What the service complained of though no fault gave it cause."""

import collections
import math
from collections.abc import Iterator

from .timeline import Timeline


def unexplained_errors(timeline: Timeline) -> Iterator[str]:
    """A fault of its own node explains an error. So does one of the store, or a restore, except in a host's log."""
    plan = timeline.plan
    unexplained = collections.defaultdict(list)
    for error in timeline.events["logged_error"]:
        node, t = error["node"], error["t"]
        uses_store = node in plan.controllers or node in plan.store_members
        causes = [node, *plan.cells[plan.cell_of(node)].store_members] if uses_store else [node]
        if not (timeline.lately_struck(causes, t) or (uses_store and t >= _store_lost(timeline))):
            unexplained[error["message"]].append(error)
    for message, errors in unexplained.items():
        first = f"first by {errors[0]['node']} {timeline.at(errors[0]['t'])}"
        yield f"{len(errors)} times, {first}: {message}"


def sound_hosts_called_unreachable(timeline: Timeline) -> int:
    calls = [call for call in timeline.events["called_unreachable"] if call["t"] < _store_lost(timeline)]
    # A rollout crashes a host with no fault.
    crashed_at = {each["host"]: each["t"] for each in timeline.events["maintain"]}
    calls = [call for call in calls if call["t"] < crashed_at.get(call["host"], math.inf)]
    return len({call["host"] for call in calls if not timeline.lately_struck([call["host"]], call["t"])})


def _store_lost(timeline: Timeline) -> float:
    """When a `restore` action wiped the store, and took some hosts away."""
    return min((each["t"] for each in timeline.events["losing_store"]), default=math.inf)
