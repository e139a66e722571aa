"""A real-time priority lasts no longer than the pause that it was taken for, however that pause ends."""

import collections
import itertools
import math

# A destination takes it when it offers a turn, and keeps it for half a second if no pause follows.
_AROUND_S = 1


def _entitlements(record):
    """By host and VM, the times at which a pause was under way as far as that host knew. Its agent is VM None."""
    spans = collections.defaultdict(list)
    for vm, life in record.lives():
        for stop, after in itertools.pairwise([*life, {"t_all": math.inf}]):
            if stop["ev"] == "stop" and (attempt := record.attempt_behind(stop)):
                until = dict.fromkeys([attempt.source, attempt.destination], after["t_all"])
                # Nobody may be left to tell a destination that the pause has been undone.
                if record.struck(until.keys(), stop["t"], after["t_all"]):
                    until[attempt.destination] = max(after["t_all"], attempt.over.get(attempt.destination, 0))
                for host, holder in itertools.product(until, (vm, None)):
                    spans[host, holder].append((stop["t"], until[host]))
    return spans


def haste_is_given_back(record):
    """Judges each process that two looks in a row have found with it."""
    entitlements = _entitlements(record)
    for earlier, look in itertools.pairwise(record.events("haste")):
        since, until = earlier["t"] - _AROUND_S, look["t"] + _AROUND_S
        kept = [
            each
            for each in look["found"]
            if each in earlier["found"] and not record.struck([each["host"]], since, look["t"], ["pause"])
            if not any(began <= until and ended >= since for began, ended in entitlements[each["host"], each["of"]])
        ]
        yield not kept, f"far from any pause, these had a real-time priority at {look['t']}: {kept}"
