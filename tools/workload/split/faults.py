"""The file's faults on several machines. Every share draws the same victims, and strikes those that it runs."""

import asyncio

from .. import schema
from ..clock import Clock
from ..faults import aim
from ..faults.fences import await_fences
from ..faults.schedule import Faults
from ..observers import planner, store_metrics
from ..plan import Plan
from . import time_zero

# For another machine to find its victim, and for its clock.
_SLACK_S = 0.5


def victims(plan: Plan, number: int) -> list[str]:
    """By name. For the store's leader or the planner, every node that might be it."""
    fault = plan.workload.faults[number]
    if fault.target in schema.CONTROL_TARGETS:
        first = plan.cells[0]
        names: list[str] = first.store_members if fault.target in schema.STORE_TARGETS else first.controllers
        if fault.target != "controller":
            return names
    else:
        names = list(plan.hosts) if fault.target == "any" else aim.hosts_of_target(fault, plan)
    return names if fault.racks else [plan.random("fault", number).choice(names)]


class FaultsOfShare(Faults):
    async def inflict_own(self, clock: Clock, since_s: float) -> None:
        """A share that is started again passes over those that were due before `since_s`."""
        async with asyncio.TaskGroup() as self._tasks:
            for number, fault in enumerate(self._fleet.plan.workload.faults):
                if fault.kind == "destroy" and self._fleet.plan.workload.fence_after_s:
                    self._tasks.create_task(self._show_switches_off(number, fault, clock))
                if since_s <= fault.at_s < self._fleet.plan.workload.limit_s:
                    self._tasks.create_task(self._strike_own(number, fault, clock))

    async def _strike_own(self, number: int, fault: schema.Fault, clock: Clock) -> None:
        fleet = self._fleet
        own = fleet.nodes | fleet.hollow_hosts
        nodes = [own[name] for name in victims(fleet.plan, number) if name in own]
        await clock.until(fault.at_s)
        if fault.target == "store":
            nodes = [node for node, role in (await store_metrics.roles(fleet)).items() if role == "leader"]
        elif fault.target == "planner":
            nodes = await planner.find(fleet)
        if nodes:
            self._strike(fault, aim.Shot(nodes=nodes), snapshots=None, name=f"faults.{number}")

    async def _show_switches_off(self, number: int, fault: schema.Fault, clock: Clock) -> None:
        """Each machine has a panel for its own controllers. It lags, so that it never shows a live host as off."""
        hosts = victims(self._fleet.plan, number)
        await clock.until(fault.at_s + self._fleet.plan.workload.fence_after_s / 2)
        for host in hosts:
            self._fleet.panel.set_off(host)


class FaultsElsewhere(Faults):
    """The driver's part: it starts the others' clocks, and waits until their faults are over."""

    async def inflict(self, clock: Clock, actions: object) -> None:
        plan, api = self._fleet.plan, self.surroundings.api
        await time_zero.announce(api, plan, clock)
        for number, fault in enumerate(plan.workload.faults):
            if fault.at_s >= plan.workload.limit_s:
                continue
            await clock.until(fault.at_s + fault.for_s + _SLACK_S)
            if fault.kind == "destroy":
                await await_fences(api, None, set(victims(plan, number)))
