"""Makes one history of the folders that the shares left, and judges it.

Times are moved to the wall clock, which the machines agree on only roughly. So the checker is told how far apart
they may be, and each VM's own events are put in order by its epochs and steps, which need no clock.
"""

import collections
import contextlib
import itertools
import json
import tomllib

from .. import CannotRun, reference, results, schema
from .share import EVENTS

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
    shares = [read_share(folder / EVENTS) for folder in arguments.merge]
    declared = _read_faults(arguments.faults) if arguments.faults else ()
    events = combine(shares, declared, arguments.clock_error_ms / 1000)
    reference.add_expected(plan, events, programs)
    return results.conclude(plan, events, arguments.out)


def read_share(path):
    """Its lives, each a list of events on the wall clock that begins with `share`."""
    lives = []
    try:
        with open(path, "rb") as file:
            for line in file:
                with contextlib.suppress(ValueError):  # A power loss can tear a line.
                    event = json.loads(line)
                    if event["ev"] == "share":
                        lives.append([])
                    lives[-1].append(event)
                    event.update({name: event[name] + lives[-1][0]["since_1970"] for name in _TIMES if name in event})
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
    nodes = {lives[0][0]["share"]: lives[0][0]["nodes"] for lives in shares}
    faults = [
        (fault.kind, [node for share in fault.shares for node in nodes.get(share, ())], fault.began, fault.healed)
        for fault in declared
    ]
    for before, after in itertools.chain.from_iterable(map(itertools.pairwise, shares)):
        faults.append(("crash", after[0]["nodes"], before[-1]["t"], after[0]["t"]))
    lives = [life for lives in shares for life in lives]
    events = [event for life in lives for event in life]
    for number, (kind, hosts, *times) in enumerate(faults):
        fields = {"kind": kind, "hosts": hosts, "phase": "any", "id": number}
        events += [{"t": t, "ev": ev, **fields} for t, ev in zip(times, ("fault", "heal"))]
    events.sort(key=lambda event: event["t"])
    _add_leftovers(events, clock_error_s)
    return [{"t": events[0]["t"], "ev": "merged", "clock_error_s": clock_error_s}, *_in_order_of_epochs(events, lives)]


def _in_order_of_epochs(events, lives):
    """Each VM's own events trade places among themselves; all others stay where they are."""
    ranks = _ranks(lives)
    of_vm = collections.defaultdict(list)
    for event in events:
        if event["ev"] in _OF_A_VM:
            of_vm[event["vm"]].append(event)
    ordered = {vm: iter(sorted(own, key=lambda event: ranks[id(event)])) for vm, own in of_vm.items()}
    return [next(ordered[event["vm"]]) if event["ev"] in _OF_A_VM else event for event in events]


def _ranks(lives):
    """An epoch belongs to one machine, so (epoch, time) orders a VM's events."""
    ranks, stops, stints = {}, {}, []
    for life in lives:
        current = {}
        for event in (event for event in life if event["ev"] in _OF_A_VM):
            key = (event["vm"], event["host"])
            if event["ev"] == "run" or key not in current:
                current[key] = []
                stints.append(current[key])
            current[key].append(event)
            ranks[id(event)] = (event.get("epoch", current[key][0].get("epoch", 0)), event["t"])
            if event["ev"] == "stop":
                stops[event["vm"], ranks[id(event)][0], event["step"]] = event
    # The exception is an epoch that the store never heard of: a destination ran the VM, died before it could say so,
    # and the source took the VM back. That run goes straight after the stop that it went on from.
    resumed = {(run["vm"], run["epoch"], run["step"]) for run, *_ in stints if run.get("from") == "resume"}
    for run, *rest in stints:
        origin = (run["vm"], run.get("epoch", 0) - 1, run.get("step"))
        if run.get("from") == "migration" and origin in resumed and origin in stops:
            ranks.update({id(event): (*ranks[id(stops[origin])], event["t"]) for event in (run, *rest)})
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
            event["leftovers"] = [
                f"reservation for {attempt} on {host}"
                for attempt, host in sorted(held[event["migration"]])
                if let_go.get((attempt, host), 0 if host in wiped else float("inf")) > latest
            ]
