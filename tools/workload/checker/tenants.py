"""How much of their goodput the tenants' TCP flows kept while hosts were drained."""

import bisect

from .. import schema


def goodput_kept(samples, drains):
    """In the drain that cost them most. None without tenants' flows, or without a drain."""
    shares = []
    for drain in drains:
        if before := _goodput(samples, drain.asked - schema.TENANT_BASELINE_S, drain.asked):
            shares.append(_goodput(samples, drain.asked, drain.ended) / before)
    return min(shares, default=None)


def _goodput(samples, start, end):
    return (_received_by(samples, end) - _received_by(samples, start)) / (end - start) if samples else 0


def _received_by(samples, t):
    """Interpolated between the two nearest samples."""
    after = bisect.bisect(samples, t, key=lambda sample: sample["t"])
    if after in (0, len(samples)):
        return samples[-1 if after else 0]["received_bytes"]
    earlier, later = samples[after - 1], samples[after]
    progress = (t - earlier["t"]) / (later["t"] - earlier["t"])
    return earlier["received_bytes"] + progress * (later["received_bytes"] - earlier["received_bytes"])
