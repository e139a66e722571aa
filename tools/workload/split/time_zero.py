"""Tells the shares when the workload's time begins. The driver writes it in a host's label, and they read it there."""

import asyncio
import time

from ..clients.api import Api, Refused
from ..clock import Clock
from ..messages import pb
from ..plan import Plan

_LABEL = "workload-began-ms"
_POLL_S = 0.25


def _wall_clock_lead_s() -> float:
    return time.time() - time.monotonic()


async def announce(api: Api, plan: Plan, clock: Clock) -> None:
    label = {_LABEL: str(round((clock.zero + _wall_clock_lead_s()) * 1000))}
    selector = pb.HostSelector(hosts=[next(iter(plan.hosts))])
    await api.call("SetHostLabels", pb.SetHostLabelsRequest(selector=selector, set=label))


async def learn(api: Api, plan: Plan) -> Clock:
    while True:
        try:
            labels = (await api.call("GetHost", pb.GetRequest(name=next(iter(plan.hosts))))).spec.labels
        except Refused:  # There is no cluster yet, or the host has yet to join.
            labels = {}
        if _LABEL in labels:
            clock = Clock()
            clock.zero = int(labels[_LABEL]) / 1000 - _wall_clock_lead_s()
            return clock
        await asyncio.sleep(_POLL_S)
