"""Starts a fleet with the workload runner's machinery, lets the audit's clients loose on it, and strikes it."""

import asyncio
import functools
import os

from workload import history
from workload.clients.api import Api
from workload.clock import Clock
from workload.faults.schedule import Faults
from workload.fleet import Fleet, Paths
from workload.load import from_document
from workload.machine import sandbox
from workload.machine.network import Fabric, Loopback
from workload.machine.worker import Worker
from workload.observers.tracker import Tracker
from workload.observers.usage import ProgramDied, Usage
from workload.plan import Plan

from . import haste, reference

# For starting and for settling together. It only keeps a broken service from hanging the audit.
_PATIENCE_S = 150


def run(document, seconds, programs, out, isolated):
    """Leaves OUT/record.jsonl. Returns 0 unless the rig itself failed."""
    os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"
    plan = Plan(from_document(document))

    def work(scratch):
        paths = Paths.under(scratch.memory, programs, logs=out / "logs", disks=scratch.disk)
        fleet = Fleet(plan, paths, Fabric(plan) if isolated else Loopback())
        fleet.make_certificates()
        fleet.add(plan.nodes)

        async def execute():
            await _Rig(fleet, document).execute(seconds)  # gRPC's channels must be made inside the loop.

        asyncio.run(execute())
        events = history.read(paths.history)
        reference.add_expected(events, programs)
        history.write(out / "record.jsonl", events)
        return 0

    return sandbox.run(work, isolated)


class _Rig:
    def __init__(self, fleet, document):
        self._fleet = fleet
        self._document = document
        self._history = history.History(fleet.paths.history)
        self._tracker = Tracker(fleet.paths.history)
        # The runner's client only creates the cluster, and fences destroyed hosts, which is part of that fault.
        self._api = Api(fleet.controller_endpoints, fleet.operator_credentials)
        self._faults = Faults(fleet, self._tracker, self._api, self._history)

    async def execute(self, seconds):
        watchers = (
            self._tracker.follow,
            self._faults.points.serve,
            Usage(self._fleet, self._tracker, self._history).watch,
            functools.partial(haste.watch, self._fleet, self._history),
        )
        try:
            async with asyncio.timeout(seconds + _PATIENCE_S), asyncio.TaskGroup() as tasks:
                background = [tasks.create_task(watcher()) for watcher in watchers]
                await self._stages(seconds)
                for task in background:
                    task.cancel()
        except* (TimeoutError, ProgramDied) as errors:
            self._history.record("trouble", what=f"the run was cut short: {errors.exceptions!r}")
        finally:
            self._fleet.stop()

    async def _stages(self, seconds):
        for node in self._fleet.nodes.values():
            node.start()
        await self._fleet.create_cluster(self._api)
        paths = self._fleet.paths
        common = {"document": self._document, "history": paths.history, "run_root": paths.run}
        api = {"endpoints": self._fleet.controller_endpoints, "certificates": self._fleet.operator_credentials}
        operators = await Worker.start("audit.clients.operators", **api, **common)
        while not self._tracker.host_of.keys() >= self._fleet.plan.vms.keys():
            await asyncio.sleep(0.05)
        guest_clients = await Worker.start("audit.clients.guest_clients", **common)
        await self._faults.inflict(Clock(), asyncio.create_task(asyncio.sleep(seconds)))
        await operators.finish()
        await guest_clients.finish()
