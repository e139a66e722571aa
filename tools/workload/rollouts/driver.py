"""The action `rollout`: by Baton's own rollouts or, to compare with, by a script that drains in waves."""

import asyncio
import time
from collections.abc import Awaitable, Coroutine
from typing import Any

from .. import schema
from ..clients import zone_commands
from ..clients.api import Api
from ..faults.effects import Surroundings
from ..messages import pb
from ..observers.inspection import Inspector
from .maintenance import Maintenance

_POLL_S = 0.02
_LOOK_AT_BLOCKED_S = 1
# A host that only lacked room, or was unreachable, is tried again by itself well within this.
_BLOCKED_FOR_GOOD_S = 10
_LARGEST_WINDOW = 10_000
_MOST_TAKEN_AT_ONCE = 64


class Rollouts:
    maintenance = Maintenance

    def __init__(self, surroundings: Surroundings, inspector: Inspector) -> None:
        self._around = surroundings
        self._inspector = inspector
        self._one_at_a_time = asyncio.Lock()
        self._left_down: set[str] = set()
        # What the unfinished one was last seen to wait for.
        self.waiting_for = ""

    async def start(self, action: schema.Rollout, number: int, settings: Any) -> Coroutine[None, None, None]:
        """Returns, once it is accepted, the work that sees it to its end."""
        await self._one_at_a_time.acquire()
        maintenance = self.maintenance(self._around, action, number)
        plan, name = self._around.fleet.plan, maintenance.rollout
        hosts = [host.name for host in plan.hosts_of(action.rollout)]
        self._left_down.update(maintenance.failing)
        await maintenance.prepare()
        await self._inspector.record_sizes(hosts)
        self._around.history.record("rollout", rollout=name, hosts=hosts, action=number)
        if action.waves:
            return self._finish(name, self._drain_in_waves(name, hosts, action.max_out, settings, maintenance))
        request = pb.StartRolloutRequest(
            name=name,
            selector=pb.HostSelector(racks=sorted({plan.hosts[host].rack for host in hosts})),
            limits=pb.RolloutLimits(max_hosts=min(action.max_out, _LARGEST_WINDOW), max_failures=len(hosts) + 1),
            settings=settings,
        )
        if len(plan.cells) == 1:
            await self._call("StartRollout", request)
            return self._finish(name, self._work(self._around.api, name, maintenance))
        await zone_commands.start_rollout(self._around.fleet, request)
        return self._finish(name, self._work_in_cells({plan.hosts[host].cell for host in hosts}, name, maintenance))

    async def _finish(self, name: str, work: Awaitable[None]) -> None:
        await work
        self._around.history.record("rollout_over", rollout=name)
        self.waiting_for = ""
        self._one_at_a_time.release()

    async def _call(self, method: str, request: Any) -> Any:
        return await self._around.api.call(method, request)

    async def _work_in_cells(self, cells: set[int], name: str, maintenance: Maintenance) -> None:
        async with zone_commands.tended(self._around.fleet, "rollout", "tend", name):
            await asyncio.gather(*(self._work(self._around.api.cells[cell], name, maintenance) for cell in cells))

    async def _work(self, api: Api, name: str, maintenance: Maintenance) -> None:
        async with asyncio.TaskGroup() as tasks:
            operator = tasks.create_task(self._leave_out_blocked_hosts(api, name))
            await self._take_hosts(api, name, maintenance, tasks)
            operator.cancel()

    async def _take_hosts(self, api: Api, name: str, maintenance: Maintenance, tasks: asyncio.TaskGroup) -> None:
        """Asks for as many at once as were last said to be ready, less those in hand."""
        etag = await api.etag()
        in_hand: set[asyncio.Task[None]] = set()

        async def take() -> Any:
            taken = await api.call("TakeRolloutHost", pb.TakeRolloutHostRequest(rollout=name, etag=etag))
            if taken.host:
                in_hand.add(task := tasks.create_task(self._maintain_and_report(api, name, taken, maintenance)))
                task.add_done_callback(in_hand.discard)
            return taken

        wanted = 1
        while True:
            answers = await asyncio.gather(*(take() for _ in range(wanted)))
            rollout = answers[-1].rollout
            if rollout.state >= pb.Rollout.FINISHED:
                return
            self.waiting_for = f"; {name} is unfinished: {rollout.waiting_for}"
            wanted = min(max(rollout.counts.ready - len(in_hand), 1), _MOST_TAKEN_AT_ONCE)
            if not any(taken.host for taken in answers):
                await asyncio.sleep(_POLL_S)

    async def _maintain_and_report(self, api: Api, name: str, taken: Any, maintenance: Maintenance) -> None:
        state = "DONE" if await maintenance.maintain(taken.host) else "FAILED"
        report = pb.ReportRolloutHostRequest(rollout=name, host=taken.host, lease=taken.lease, state=state)
        await api.call("ReportRolloutHost", report)

    async def _leave_out_blocked_hosts(self, api: Api, name: str) -> None:
        """As the runbook says, once nothing else is left. After faults, each host gets one more try."""
        may_resume = bool(self._around.fleet.plan.workload.faults)
        moving_at = time.monotonic()
        while True:
            await asyncio.sleep(_LOOK_AT_BLOCKED_S)
            shown = await api.call("GetRollout", pb.GetRequest(name=name))
            blocked = [host for host in shown.hosts if host.state == pb.RolloutHost.BLOCKED]
            is_busy = shown.counts.pending or shown.counts.emptying or shown.counts.ready
            if is_busy or not blocked or any(self._will_heal(host.name) for host in blocked):
                moving_at = time.monotonic()
            if time.monotonic() < moving_at + _BLOCKED_FOR_GOOD_S:
                continue
            moving_at = time.monotonic()
            if may_resume:
                may_resume = False
                await api.call("ResumeRollout", pb.ChangeRequest(name=name))
                continue
            for host in blocked:
                self._around.history.record("left_out", rollout=name, host=host.name, reason=host.reason)
                report = pb.ReportRolloutHostRequest(rollout=name, host=host.name, state="FAILED")
                await api.call("ReportRolloutHost", report)

    def _will_heal(self, host: str) -> bool:
        faults = self._around.fleet.host(host).faults
        return any(faults.values()) and not (faults["destroy"] or host in self._left_down)

    async def _drain_in_waves(
        self, name: str, hosts: list[str], size: int, settings: Any, maintenance: Maintenance
    ) -> None:
        """Each host is maintained as soon as it is safe, and returned as soon as it is back."""
        for first in range(0, len(hosts), size):
            wave = hosts[first : first + size]
            request = pb.StartDrainRequest(selector=pb.HostSelector(hosts=wave), settings=settings, force=True)
            drain = await self._call("StartDrain", request)
            self.waiting_for = f"; the wave of {wave[0]} is unfinished"
            await asyncio.gather(*(self._see_through(name, drain.name, host, maintenance) for host in wave))

    async def _see_through(self, name: str, drain: str, host: str, maintenance: Maintenance) -> None:
        look = pb.GetRequest(name=host)
        while not (before := await self._call("GetHost", look)).safe_to_reboot:
            over = (await self._call("GetDrain", pb.GetRequest(name=drain))).state > pb.Drain.PAUSED
            if before.state == pb.Host.FENCED or (over and (await self._call("GetHost", look)).vms):
                self._around.history.record("left_out", rollout=name, host=host, reason=before.why_not_safe)
                break
            await asyncio.sleep(_POLL_S)
        else:
            if not await maintenance.maintain(host):
                return
            while (now := await self._call("GetHost", look)).run == before.run and now.state != pb.Host.FENCED:
                await asyncio.sleep(_POLL_S)
        await self._call("UndrainHosts", pb.UncordonHostsRequest(selector=pb.HostSelector(hosts=[host]), cordon=drain))
