"""The service's use of the power switches, and how soon the VMs of fenced hosts ran again."""

import collections
import operator
from collections.abc import Iterator
from typing import NamedTuple

from .timeline import Timeline


def only_faulty_hosts_are_cut(timeline: Timeline) -> Iterator[str]:
    for cut in timeline.events["power_cut"]:
        faulty_for_s = cut["t"] - _faulty_since(timeline, cut["host"], cut["t"])
        if faulty_for_s < timeline.workload.fence_after_s:
            yield f"{cut['host']} had its power cut {timeline.at(cut['t'])}, after {faulty_for_s:.1f} s of faults"


def powered_off(timeline: Timeline) -> int | None:
    return len({cut["host"] for cut in timeline.events["power_cut"]}) if timeline.workload.fence_after_s else None


class Restart(NamedTuple):
    """When a VM's host was struck, when its fence was seen, and when the VM ran elsewhere."""

    struck: float
    fenced: float
    ran: float


def restarts(timeline: Timeline) -> Iterator[Restart]:
    # By host: from the fault until the fence was seen.
    outages = collections.defaultdict(list)
    for fence in timeline.events["fenced"]:
        outages[fence["host"]].append((_faulty_since(timeline, fence["host"], fence["t"]), fence["t"]))
    for name, arrivals in timeline.arrivals.items() if outages else ():
        host, since = timeline.plan.vms[name].host.name, 0.0
        for arrival in arrivals:
            struck = (
                (began, fenced) for began, fenced in outages.get(host, ()) if since < fenced and began < arrival.t
            )
            if arrival.host != host and (outage := min(struck, default=None)):
                yield Restart(*outage, arrival.t)
            host, since = arrival.host, arrival.t


def _faulty_since(timeline: Timeline, host: str, t: float) -> float:
    """When the faults began that have held the host until then, each taking over from the last. `t`, if none has."""
    for fault in sorted(timeline.faults, key=operator.attrgetter("began"), reverse=True):
        if host in fault.hosts and fault.kind != "clock_step" and fault.began < t and fault.excused_delay_s(t, t):
            t = fault.began
    return t
