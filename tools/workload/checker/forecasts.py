"""How well the API foretold the end of each drain, and what it named as the bottleneck."""

import collections

# Once less than this share of a drain's time is left, an error is measured against that much: against the last instant,
# any error at all would be endless.
_FIFTH = 0.2


def worst_error(timeline):
    """Of the times that were given, as a share of the time that was really left. None if none was."""
    return max(map(abs, _errors(timeline)), default=None)


def share_given(timeline):
    given = [forecast["seconds_left"] is not None for forecast, _, _ in _judged(timeline)]
    return sum(given) / len(given) if given else None


def usual_bottleneck(timeline):
    kinds = collections.Counter(forecast["bottleneck"] for forecast, _, _ in _judged(timeline))
    return max(kinds, key=kinds.get, default=None)


def _errors(timeline):
    for forecast, left_s, whole_s in _judged(timeline):
        if forecast["seconds_left"] is not None:
            yield (forecast["seconds_left"] - left_s) / max(left_s, _FIFTH * whole_s)


def _judged(timeline):
    for forecast in timeline.events["forecast"]:
        drain = timeline.drains[forecast["drain"]]
        if drain.over and drain.over["state"] != "cancelled":
            yield forecast, drain.over["t"] - forecast["t"], drain.over["t"] - drain.asked
