"""How well the API foretold the end of each drain, and what it named as the bottleneck."""

import collections

# Forecasts are judged once this share of a drain's time has passed. Once less than this share is left, an error is
# measured against that much: against the last instant, any error at all would be endless.
_FIFTH = 0.2


def worst_error(timeline):
    """As a share of the time that was really left. No forecast counts as one of 0. None if no drain ran to its end."""
    errors = (
        abs((forecast["seconds_left"] or 0) - left_s) / max(left_s, _FIFTH * whole_s)
        for forecast, left_s, whole_s in _judged(timeline)
    )
    return max(errors, default=None)


def usual_bottleneck(timeline):
    kinds = collections.Counter(forecast["bottleneck"] for forecast, _, _ in _judged(timeline))
    return max(kinds, key=kinds.get, default=None)


def _judged(timeline):
    for forecast in timeline.events["forecast"]:
        drain = timeline.drains[forecast["drain"]]
        if drain.over and drain.over["state"] != "cancelled":
            whole_s, left_s = drain.over["t"] - drain.asked, drain.over["t"] - forecast["t"]
            if left_s <= (1 - _FIFTH) * whole_s:
                yield forecast, left_s, whole_s
