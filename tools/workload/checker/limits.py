"""No host ever holds more than its vm_slots, memory_gib and device_slots allow, nor two VMs of a group with `spread`."""

import collections
import heapq
from collections.abc import Iterator
from typing import Any

from .. import schema
from ..plan import Vm
from .timeline import Timeline

_RUNS = ("run", "hollow_run")
_ENDS = ("gave_up", "hollow_stop", "hollow_exit")


def hosts_keep_to_their_limits(timeline: Timeline) -> Iterator[str]:
    for event, held in holdings(timeline):
        if "vm" in event and (excess := timeline.plan.hosts[event["host"]].excess(held)):
            yield f"with {event['vm']}, {event['host']} had {excess} at t={event['t']:.3f}"


def holdings(timeline: Timeline) -> Iterator[tuple[dict[str, Any], list[Vm]]]:
    """What a host holds whenever it may have gained a VM, or is about to be maintained. A VM counts on a destination
    from precopy on, and on its source until that gives it up."""
    plan = timeline.plan
    running, arriving = _Whereabouts(), _Whereabouts()
    kinds = (timeline.events[kind] for kind in (*_RUNS, *_ENDS, "attempt", "attempt_over", "fault", "maintain"))
    for event in heapq.merge(*kinds, key=lambda event: float(event["t"])):
        if (event["ev"] == "maintain" or _adds_a_vm(event, running, arriving)) and event["host"] in plan.hosts:
            host = event["host"]
            yield event, [plan.vms[vm] for vm in sorted(running.on[host] | arriving.on[host]) if vm in plan.vms]


class _Whereabouts:
    """At most one host for each VM."""

    def __init__(self) -> None:
        self.on: dict[str, set[str]] = collections.defaultdict(set)
        self._latest_host: dict[str, str] = {}

    def put(self, vm: str, host: str) -> None:
        self.on[self._latest_host.get(vm, host)].discard(vm)
        self.on[host].add(vm)
        self._latest_host[vm] = host


def _adds_a_vm(event: dict[str, Any], running: _Whereabouts, arriving: _Whereabouts) -> bool:
    """Applies the event, and says whether its host may now hold more."""
    kind = event["ev"]
    if kind in _RUNS:
        arriving.on[event["host"]].discard(event["vm"])
        running.put(event["vm"], event["host"])
        return True
    if kind == "attempt" and (event["role"], event["phase"]) == ("destination", "precopy"):
        arriving.put(event["vm"], event["host"])
        return True
    if kind in _ENDS:
        running.on[event["host"]].discard(event["vm"])
    elif kind == "attempt_over":
        arriving.on[event["host"]].discard(event["vm"])
    elif kind == "fault" and event["kind"] in schema.DEATHS:
        for host in event["hosts"]:
            arriving.on[host].clear()
            if event["kind"] in schema.CRASHES:
                running.on[host].clear()
    return False
