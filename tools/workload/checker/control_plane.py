"""The figures of a run with hollow hosts: what the control plane cost, and how soon it replaced a controller."""

import collections
import itertools
import statistics
from collections.abc import Iterator

from .. import schema
from .episodes import Fault
from .timeline import Timeline

_SOON_AFTER_S = 10


def compute(timeline):
    if not timeline.plan.hollow_processes:
        return None
    deaths = [fault for fault in timeline.faults if fault.kind in schema.DEATHS]
    loads = timeline.events["load"]
    cores = {
        role: _rates(timeline, [load for load in loads if load["role"] == role], "cpu_s").values()
        for role in ("controller", "store", "hollow")
    }
    return {
        "served_again_s": _rounded(max(_served_again_s(timeline, timeline.faults), default=None)),
        "served_again_after_death_s": _rounded(max(_served_again_s(timeline, deaths), default=None)),
        "api_back_s": _rounded(max(_api_back_s(timeline, deaths), default=None)),
        **{f"{role}_cores": _busiest(rates) for role, rates in cores.items()},
        "store_puts_s": _steadiest(_rates(timeline, timeline.events["store_writes"], "puts").values()),
        "store_commits_s": _steadiest(_rates(timeline, timeline.events["store_writes"], "commits").values()),
        "restore": _restore(timeline.events),
    }


def _restore(events):
    """How long the two commands took, and how long after the second one's end each thing worked again."""
    if not events["restore"]:
        return None
    [backup], [restore] = events["backup"], events["restore"]

    def first(kind):
        return _rounded(events[kind][0]["t"] - restore["t"]) if events[kind] else None

    return {
        "backup_s": _rounded(backup["t"] - backup["t_call"]),
        "restore_s": _rounded(restore["t"] - restore["t_call"]),
        "new_vm_s": first("new_vm_running"),
        "drained_s": first("drain_over"),
        "all_running_s": first("all_vms_running"),
    }


def _api_back_s(timeline: Timeline, deaths: list[Fault]) -> Iterator[float]:
    """For each API client, when all of the first cell's controllers have been started again: until that cell's next
    answer."""
    for fault in deaths:
        if not fault.hosts >= set(timeline.plan.cells[0].controllers):
            continue
        for calls in timeline.events["api_calls"]:
            if calls["client"] != "reader" or calls.get("cell"):
                continue
            asked_since = ((due, ms) for due, ms in zip(calls["due"], calls["ms"], strict=True) if due > fault.healed)
            if answers := [due + ms / 1000 for due, ms in asked_since]:
                yield min(answers) - fault.healed


def _served_again_s(timeline, faults):
    """For each hollow host whose controller was struck: until it was welcomed anywhere, if it had to be."""
    endpoints = {usage["node"]: usage.get("endpoint") for usage in timeline.events["usage"]}
    welcomes = collections.defaultdict(list)
    for welcome in timeline.events["attached"]:
        welcomes[welcome["host"]].append(welcome)
    moves = [pair for of_one_host in welcomes.values() for pair in itertools.pairwise(of_one_host)]
    for fault in faults:
        struck = {endpoints.get(name) for name in fault.hosts if name in timeline.plan.controllers}
        left = [after["t"] for before, after in moves if before["controller"] in struck and before["t"] <= fault.began]
        latest = fault.healed
        for moved in sorted(t for t in left if t > fault.began):
            # One that outlasted a short pause may move for some other reason, long after the takeover's last.
            if fault.kind not in schema.DEATHS and moved >= latest + _SOON_AFTER_S:
                break
            latest = max(latest, moved)
            yield moved - fault.began


def _rates(timeline, samples, counter):
    """By node: the counter's rise a second between samples, from when all VMs ran. A restart resets it."""
    rates, last = collections.defaultdict(list), {}
    for sample in samples:
        before, last[sample["node"]] = last.get(sample["node"]), sample
        if before and before["t"] >= timeline.zero and sample[counter] >= before[counter]:
            rates[sample["node"]].append((sample[counter] - before[counter]) / (sample["t"] - before["t"]))
    return rates


def _busiest(nodes):
    return {
        "mean": _rounded(max(map(statistics.mean, nodes), default=None)),
        "peak": _rounded(max(map(max, nodes), default=None)),
    }


def _steadiest(members):
    """Every member applies every write, so one that was never down tells it best."""
    return _busiest([min(members, key=lambda rates: (-len(rates), max(rates)))] if members else [])


def _rounded(value):
    return None if value is None else round(value, 2)
