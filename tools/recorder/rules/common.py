"""The list of rules, and what they share. A rule yields (held, what) for every case that the record lets it judge."""

import itertools
import json
from collections.abc import Callable, Iterator
from operator import itemgetter

from .. import Item
from ..record import Record, grouped

Cases = Iterator[tuple[object, object]]
Rule = Callable[[Record], Cases]
RULES: dict[str, tuple[Rule, tuple[int, ...]]] = {}
REFUSALS = ("NOT_FOUND", "ALREADY_EXISTS", "FAILED_PRECONDITION", "RESOURCE_EXHAUSTED", "INVALID_ARGUMENT")


def rule(*promises: int) -> Callable[[Rule], Rule]:
    def add(function: Rule) -> Rule:
        RULES[function.__name__] = function, promises
        return function

    return add


def who(copy: Item) -> str:
    return f"{copy['vm']} (pid {copy['pid']} on {copy['host']}, {copy['t1']:.2f} to {copy['end0']:.2f})"


def said(call: Item) -> str:
    request = {key: value for key, value in call["request"].items() if key not in ("etag", "spec")}
    return f"{call['method']} {request} at {call['t0']:.2f}"


def in_order(views: list[Item]) -> Iterator[tuple[Item, Item]]:
    """Each view, with the one that ended last before it began."""
    ended, i = sorted(views, key=itemgetter("t1")), 0
    for view in sorted(views, key=itemgetter("t0")):
        while i < len(ended) and ended[i]["t1"] < view["t0"]:
            i += 1
        for earlier in ended[max(0, i - 3) : i]:
            yield earlier, view


def linearizable(name: str, writes: list[Item], reads: list[Item]) -> Cases:
    """Values are unique. Each must own a stretch of time that holds a moment of its write and of each of its reads."""
    by_value, zones = {write["value"]: write for write in writes}, []
    reads_of = grouped(reads, "value")
    for read in reads:
        write = by_value.get(read["value"])
        yield write and write["t0"] <= read["t1"], f"{name} showed {read['value']} at {read['t0']:.2f}, unwritten"
    for value, write in by_value.items():
        ops = [write] + reads_of[value]
        zones.append((min(op["t1"] for op in ops), max(op["t0"] for op in ops), value))
    for a, b in itertools.combinations(zones, 2):
        if a[0] < b[1] and b[0] < a[1]:
            yield False, f"{name}: {a[2]} ({a[0]:.3f}, {a[1]:.3f}) and {b[2]} ({b[0]:.3f}, {b[1]:.3f}) each precede the other"


def told(r: Record, *kinds: str) -> dict[str, list[Item]]:
    return grouped([e for e in r.of["history"] if e["what"] in kinds], "vm")


def logged(r: Record) -> list[Item]:
    return [
        json.loads(line)
        for log in r.of["log"]
        for line in log["lines"]
        if line.startswith('{"time"') and line[-1] == "}"
    ]


def control_is_sound(r: Record, t0: float, t1: float) -> bool:
    return all(f["kind"] in ("break_link", "kill_vm") for f in r.faults(t0 - 6, t1))
