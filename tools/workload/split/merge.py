"""Makes one history of the folders that the shares left, and judges it.

Times are moved to the wall clock, which the machines agree on only roughly. So the checker is told how far apart
they may be, and each VM's own events are put in order by its epochs and steps, which need no clock.
"""

import collections
import contextlib
import gc
import itertools
import json
import math
import tomllib
from typing import Any

from .. import CannotRun, reference, results, schema
from .share import EVENTS

Event = dict[str, Any]

_TIMES = ("t", "t_all", "t_call", "t_started")
_OF_A_VM = ("run", "stop", "input", "write", "read", "audit")


@schema.table
class OutsideFault:
    """What was done to the machines. A share that was killed and started again needs no entry."""

    kind: str = schema.key(one_of=("pause", *schema.NETWORK_FAULTS, *schema.CRASHES))
    shares: tuple[int, ...] = schema.key()
    # Seconds since 1970.
    began: float = schema.key()
    healed: float = schema.key()


@schema.table
class OutsideFaults:
    faults: tuple[OutsideFault, ...] = ()


def merge(plan, programs, arguments):
    gc.disable()  # A long history is millions of objects, none of them garbage.
    shares = [read_share(folder / EVENTS, arguments.clocks_ahead_ms) for folder in arguments.merge]
    declared = _read_faults(arguments.faults) if arguments.faults else ()
    for event in itertools.chain(*itertools.chain(*shares)):
        plan.qualify(event)
    events = combine(shares, declared, arguments.clock_error_ms / 1000)
    reference.add_expected(plan, events, programs)
    return results.conclude(plan, events, arguments.out)


def read_share(path, clocks_ahead_ms=()):
    """Its lives, each a list of events on the wall clock that begins with `share`."""
    lives, ahead_ms = [], dict(enumerate(clocks_ahead_ms))
    try:
        with open(path, "rb") as file:
            for line in file:
                with contextlib.suppress(ValueError):  # A power loss can tear a line.
                    event = json.loads(line)
                    if event["ev"] == "share":
                        lives.append([])
                        event["since_1970"] -= ahead_ms.get(event["share"], 0) / 1000
                    lives[-1].append(event)
                    since_1970 = lives[-1][0]["since_1970"]
                    event.update({name: event[name] + since_1970 for name in _TIMES if name in event})
                    if "due" in event:
                        event["due"] = [t + since_1970 for t in event["due"]]
    except OSError as error:
        raise CannotRun(f"--merge: {error}") from error
    return [_settle_writes(sorted(life, key=lambda event: event["t"])) for life in lives]


def _settle_writes(life):
    """A write whose client died in the middle of the call is an unconfirmed one."""
    calls = ("writing", "not_written", "write")
    last_of_vm = {event["vm"]: event for event in life if event["ev"] in calls}
    for event in last_of_vm.values():
        if event["ev"] == "writing":
            event.update(ev="write", confirmed=False)
    return [event for event in life if event["ev"] not in ("writing", "not_written")]


def _read_faults(path):
    try:
        return schema.parse(OutsideFaults, tomllib.loads(path.read_text())).faults
    except (OSError, ValueError) as error:
        raise CannotRun(f"--faults: {error}") from error


def combine(shares, declared, clock_error_s):
    lives = [life for lives in shares for life in lives]
    events = sorted([*itertools.chain(*lives), *_fault_events(shares, declared)], key=lambda event: event["t"])
    _put_hollow_runs_after_stops(events, clock_error_s)
    events = _join_faults(events)
    _add_leftovers(events, clock_error_s)
    return [{"t": events[0]["t"], "ev": "merged", "clock_error_s": clock_error_s}, *_in_order_of_epochs(events, lives)]


def _fault_events(shares, declared):
    """Of the faults that were declared, and of a crash between each two lives of a share."""
    nodes_of = {beginning["share"]: beginning["nodes"] for beginning in (lives[0][0] for lives in shares)}
    faults = [
        (fault.kind, [node for share in fault.shares for node in nodes_of.get(share, ())], fault.began, fault.healed)
        for fault in declared
    ]
    for lives in shares:
        for before, after in itertools.pairwise(lives):
            faults.append(("crash", after[0]["nodes"], before[-1]["t"], after[0]["t"]))
    for number, (kind, hosts, began, healed) in enumerate(faults):
        fields = {"kind": kind, "hosts": hosts, "phase": "any", "id": number}
        yield {"t": began, "ev": "fault", **fields}
        yield {"t": healed, "ev": "heal", **fields}


def _join_faults(events: list[Event]) -> list[Event]:
    """Each share records its own part of a fault. The whole lasts from the first strike to the last heal."""
    parts = collections.defaultdict(list)
    for event in events:
        if event["ev"] in ("fault", "heal"):
            parts[event["ev"], event["id"]].append(event)
    dropped = set()
    for (kind, _), of_one in parts.items():
        whole = of_one[0 if kind == "fault" else -1]
        whole["hosts"] = [host for part in of_one for host in part["hosts"]]
        dropped |= {id(part) for part in of_one if part is not whole}
    return [event for event in events if id(event) not in dropped]


def _put_hollow_runs_after_stops(events: list[Event], clock_error_s: float) -> None:
    """A hollow VM has no epochs in its events, and its pause can be shorter than the difference of two clocks."""
    running_on: dict[str, str] = {}
    early: dict[str, Event] = {}
    for event in events:
        if event["ev"] == "hollow_run":
            if event["from"] == "migration" and event["vm"] in running_on:
                early[event["vm"]] = event
            running_on[event["vm"]] = event["host"]
        elif event["ev"] in ("hollow_stop", "hollow_exit") and running_on.get(event["vm"]) == event["host"]:
            del running_on[event["vm"]]
        elif event["ev"] == "hollow_stop" and (run := early.pop(event["vm"], None)):
            if event["t"] - run["t"] <= clock_error_s:
                run["t"] = math.nextafter(event["t"], math.inf)
    events.sort(key=lambda event: event["t"])


def _in_order_of_epochs(events, lives):
    """Each VM's own events trade places among themselves; all others stay where they are."""
    ranks = _ranks(lives)
    of_vm = collections.defaultdict(list)
    for event in events:
        if event["ev"] in _OF_A_VM:
            of_vm[event["vm"]].append(event)
    ordered = {vm: iter(sorted(own, key=lambda event: ranks[id(event)])) for vm, own in of_vm.items()}
    return [next(ordered[event["vm"]]) if event["ev"] in _OF_A_VM else event for event in events]


def _stints(life):
    """A VM's events on one host, from each `run` up to the next."""
    stints, latest = [], {}
    for event in life:
        if event["ev"] in _OF_A_VM:
            place = (event["vm"], event["host"])
            if event["ev"] == "run" or place not in latest:
                latest[place] = []
                stints.append(latest[place])
            latest[place].append(event)
    return stints


def _ranks(lives):
    """By id of event. An epoch belongs to one machine, so (epoch, time) orders a VM's events."""
    stints = [stint for life in lives for stint in _stints(life)]
    ranks, stops = {}, {}
    for stint in stints:
        for event in stint:
            epoch = event.get("epoch", stint[0].get("epoch", 0))
            ranks[id(event)] = (epoch, event["t"])
            if event["ev"] == "stop":
                stops[event["vm"], epoch, event["step"]] = event
    # The exception is an epoch that the store never heard of: a destination ran the VM, died before it could say so,
    # and the source took the VM back. That run goes straight after the stop that it went on from.
    resumed = {(run["vm"], run["epoch"], run["step"]) for run, *_ in stints if run.get("from") == "resume"}
    for stint in (stint for stint in stints if stint[0].get("from") == "migration"):
        run = stint[0]
        origin = (run["vm"], run["epoch"] - 1, run["step"])
        if origin in resumed and origin in stops:
            ranks.update({id(event): (*ranks[id(stops[origin])], event["t"]) for event in stint})
    return ranks


def _add_leftovers(events, clock_error_s):
    """The driver cannot look on other machines, so a leftover is an attempt that an agent had not let go of."""
    let_go = {}
    held = collections.defaultdict(set)
    for event in events:
        if event["ev"] == "attempt":
            held[event["migration"]].add((event["attempt"], event["host"]))
        elif event["ev"] == "attempt_over":
            let_go[event["attempt"], event["host"]] = event["t"]
    crashes = [event for event in events if event["ev"] == "fault" and event["kind"] in schema.CRASHES]
    for event in events:
        if event["ev"] == "report" and event["state"] == "failed":
            latest = event["t"] + clock_error_s
            wiped = {host for crash in crashes if crash["t"] <= latest for host in crash["hosts"]}
            # An agent that crashed holds nothing, though it never said so.
            event["leftovers"] = [
                f"reservation for {attempt} on {host}"
                for attempt, host in sorted(held[event["migration"]])
                if let_go.get((attempt, host), 0 if host in wiped else math.inf) > latest
            ]
