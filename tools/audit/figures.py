"""How hard a run was: rules that hold mean little if nothing happened."""

import itertools


def _most_at_once(record):
    """Attempts that both hosts had begun and neither had let go of. One that neither saw the end of is left out."""
    changes = []
    for attempt in record.attempts.values():
        if len(attempt.began) == 2 and attempt.over:
            changes += [(max(attempt.began.values()), 1), (min(attempt.over.values()), -1)]
    return max(itertools.accumulate(change for _, change in sorted(changes)), default=0)


def of(record):
    return {
        "faults": len(record.events("fault")),
        "API calls": len(record.events("call")),
        "guest calls": len(record.events("read")) + len(record.events("write")),
        "moves": len(record.arrivals()),
        "most at once": _most_at_once(record),
    }
