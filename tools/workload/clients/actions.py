"""The operator: asks for a workload's actions, each at its time, and records what was asked and accepted."""

import asyncio
import itertools
import math
import time

from .. import schema
from ..messages import pb, progress_pb, reason_name
from ..plan import zipf_weights
from . import zone_commands
from .api import Refused

_POLL_S = 0.1
_FORECAST_EVERY_S = 0.45
_CALLS_AT_ONCE = 16
# The API takes no more than these, and no run would notice the difference.
_LONGEST_PAUSE_MS = 600_000
_LONGEST_DEADLINE_S = 7 * 24 * 3600
# Refusals that a correct service may give to a well-formed call that comes at a bad moment.
_BAD_MOMENT = ("FAILED_PRECONDITION", "ALREADY_EXISTS", "RESOURCE_EXHAUSTED")


def _budget(ms):
    return int(min(ms, _LONGEST_PAUSE_MS))


class Operator:
    def __init__(self, fleet, api, reports, history, inspector, restore, rollouts):
        self._fleet = fleet
        self._plan = plan = fleet.plan
        self._api = api
        self._reports = reports
        self._history = history
        self._inspector = inspector
        self._restore = restore
        self._rollouts = rollouts
        self._settings = progress_pb.Settings(
            pause_budget_ms=_budget(plan.workload.pause_budget_ms),
            deadline_ms=math.ceil(min(plan.workload.deadline_s, _LONGEST_DEADLINE_S) * 1000),
        )
        if any(group.needs_throttle for group in plan.workload.vms):
            self._settings.max_guest_loss_ms = self._settings.deadline_ms
        self._asking_for = set()
        self._tasks = None
        # By name, as last seen.
        self.unfinished_drains = {}

    async def act(self, clock):
        """Returns once every action is finished, and every migration reported."""
        actions = sorted(enumerate(self._plan.workload.actions), key=lambda each: each[1].at_s)
        # A restore waits for the actions before it, since their migrations would never be reported.
        split = next((i for i, (_, action) in enumerate(actions) if isinstance(action, schema.Restore)), 0)
        for part in filter(None, (actions[:split], actions[split:])):
            await self._finish(part, clock)

    async def _finish(self, actions, clock):
        async with asyncio.TaskGroup() as self._tasks:
            for number, action in actions:
                await clock.until(action.at_s)
                draws = self._plan.random("action", number)
                match action:
                    case schema.Drain():
                        await self._drain(action)
                    case schema.Undrain():
                        await self._undrain(action)
                    case schema.Rollout():
                        self._tasks.create_task(await self._rollouts.start(action, number, self._settings))
                    case schema.Migrate():
                        self._tasks.create_task(self._migrate(action, draws, clock))
                    case schema.Cancel():
                        await asyncio.gather(*map(self._cancel, await self._some_running(action.cancel, draws)))
                    case schema.Retune():
                        chosen = await self._some_running(action.retune, draws)
                        await asyncio.gather(*(self._retune(name, action.pause_budget_ms) for name in chosen))
                    case schema.Restore():
                        await self._restore.lose_store_and_restore(action.restore)
                        self._tasks.create_task(self._restore.follow_recovery())
        await self._reports.refresh()
        while not self._reports.settled:
            await asyncio.sleep(0.02)

    async def _drain(self, action):
        hosts = [host.name for host in self._plan.hosts_of(action.drain, action.hosts)]
        await self._inspector.record_sizes(hosts)
        calling, asked = asyncio.Semaphore(_CALLS_AT_ONCE), []

        async def start(names):
            request = pb.StartDrainRequest(
                selector=pb.HostSelector(hosts=names),
                limits=pb.DrainLimits(parallel=action.parallel, at_once=action.at_once and action.parallel > 0),
                settings=self._settings,
            )
            async with calling:
                asked.append(time.monotonic())
                if len(set(map(self._plan.cell_of, names))) == 1:
                    return None, [await self._api.call("StartDrain", request, timeout_s=5)]
                started = await zone_commands.start_drain(self._fleet, request)
                asked.append(time.monotonic())
                return started

        started = await asyncio.gather(*map(start, [[host] for host in hosts] if action.each_host else [hosts]))
        name_in_zone, parts = started[0][0], [part for _, parts in started for part in parts]
        more = {"t_all": asked[-1], "parts": [part.name for part in parts]} if action.each_host or name_in_zone else {}
        self._history.record("drain", t=asked[0], drain=parts[0].name, hosts=hosts, at_s=action.at_s, **more)
        self._tasks.create_task(self._tend_and_follow(name_in_zone, parts) if name_in_zone else self._follow(parts))

    async def _tend_and_follow(self, name_in_zone, parts):
        async with zone_commands.tended(self._fleet, "drain", "watch", name_in_zone):
            await self._follow(parts)

    async def _follow(self, parts):
        """One at a time, so that a thousand drains are no more load than one. The history has them as one."""
        ended = [await self._until_over(part, record_forecasts=len(parts) == 1) for part in parts]
        # Any other state outranks FINISHED, and one that nobody expects outranks INCOMPLETE.
        states = {drain.state for drain in ended}
        state = max(states, key=lambda each: (each != pb.Drain.FINISHED, each != pb.Drain.INCOMPLETE))
        self._history.record(
            "drain_over",
            drain=parts[0].name,
            state=pb.Drain.State.Name(state).lower(),
            blocked={blocker.vm: reason_name(blocker.failure) for drain in ended for blocker in drain.blockers},
            unlisted=sum(max(0, drain.vms_blocked - len(drain.blockers)) for drain in ended),
        )

    async def _until_over(self, drain, record_forecasts):
        forecast_due = 0
        for poll in itertools.count():
            if drain.state not in (pb.Drain.RUNNING, pb.Drain.PAUSED):
                self.unfinished_drains.pop(drain.name, None)
                return drain
            self.unfinished_drains[drain.name] = drain
            if record_forecasts and time.monotonic() >= forecast_due:
                forecast_due = time.monotonic() + _FORECAST_EVERY_S
                self._record_forecast(drain)
            await asyncio.sleep(_POLL_S if poll else 0)
            drain = await self._api.call("GetDrain", pb.GetRequest(name=drain.name))

    def _record_forecast(self, drain):
        self._history.record(
            "forecast",
            drain=drain.name,
            seconds_left=drain.seconds_left if drain.HasField("seconds_left") else None,
            percent_done=drain.percent_done,
            bottleneck=pb.Bottleneck.Kind.Name(drain.bottleneck.kind).lower(),
            description=drain.bottleneck.description,
        )

    async def _undrain(self, action):
        hosts = [host.name for host in self._plan.hosts_of(action.undrain, action.hosts)]
        self._history.record("undrain", hosts=hosts)
        request = pb.UncordonHostsRequest(selector=pb.HostSelector(hosts=hosts))
        await self._api.call("UndrainHosts", request, timeout_s=5)

    async def _migrate(self, action, draws, clock):
        vms = [vm.name for vm in self._plan.vms_of(action.migrate)]
        popularity = list(itertools.accumulate(zipf_weights(len(vms), action.vm_skew)))
        # A stream apart from the arrivals', since how many VMs are drawn depends on timing.
        choices = self._plan.random("choices", draws.random())
        at_s = action.at_s
        while vms and action.per_hour:
            at_s += draws.expovariate(action.per_hour / 3600)
            if at_s >= action.at_s + action.for_s:
                break
            await clock.until(at_s)
            if vm := self._idle_vm(vms, popularity, choices):
                self._asking_for.add(vm)
                self._tasks.create_task(self._start_migration(vm))
        await clock.until(action.at_s + action.for_s)

    def _idle_vm(self, vms, popularity, draws):
        busy = self._asking_for | {migration.vm for migration in self._reports.unfinished.values()}
        drawn = (draws.choices(vms, cum_weights=popularity)[0] for _ in range(100))
        return next((vm for vm in itertools.chain(drawn, vms) if vm not in busy), None)

    async def _start_migration(self, vm):
        await self._ask("migrate", "StartMigration", pb.StartMigrationRequest(vm=vm, settings=self._settings), vm=vm)
        self._asking_for.remove(vm)

    async def _some_running(self, share, draws):
        request = pb.ListMigrationsRequest(filter=pb.MigrationFilter(states=[pb.Migration.RUNNING]))
        running = sorted(await self._api.list("ListMigrations", request), key=lambda migration: migration.vm)
        return [migration.name for migration in draws.sample(running, math.ceil(round(share * len(running), 9)))]

    async def _cancel(self, name):
        await self._ask("cancel", "CancelMigration", pb.ChangeRequest(name=name), migration=name)

    async def _retune(self, name, budget_ms):
        request = pb.UpdateMigrationRequest(
            name=name, settings=progress_pb.Settings(pause_budget_ms=_budget(budget_ms))
        )
        await self._ask("retune", "UpdateMigration", request, migration=name, pause_budget_ms=budget_ms)

    async def _ask(self, event, method, request, **fields):
        fields["t_call"] = time.monotonic()
        try:
            migration = await self._api.call(method, request)
        except Refused as refusal:
            if refusal.code not in _BAD_MOMENT:
                raise
            self._history.record(event, accepted=False, refusal=str(refusal), **fields)
            return
        self._history.record(event, accepted=True, **{**fields, "migration": migration.name})
        self._reports.on_migration(migration)
