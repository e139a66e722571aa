"""Starts a fleet with the workload runner's machinery, lets the audit's clients loose on it, and strikes it."""

import asyncio
import functools
import os

from workload import history
from workload.clients import capacities
from workload.clients.api import Api
from workload.clock import Clock
from workload.faults.schedule import Faults
from workload.fleet import Fleet, Paths
from workload.load import from_document
from workload.machine import emulators, linux, sandbox
from workload.machine.network import Fabric, Loopback
from workload.machine.worker import Worker
from workload.observers.tracker import Tracker
from workload.observers.usage import ProgramDied, Usage
from workload.plan import Plan

from . import haste, reference, wire
from .scenario import LATE_GROUP
from .store_mistakes import StoreMistakes

# For starting and for settling together. It only keeps a broken service from hanging the audit.
_PATIENCE_S = 150


def run(document, seconds, programs, out, isolated):
    """Leaves OUT/record.jsonl. Returns 0 unless the rig itself failed."""
    os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"
    plan = Plan(from_document(document))

    def work(scratch):
        paths = Paths.under(scratch.memory, programs, logs=out / "logs", disks=scratch.disk, storage=scratch.storage)
        fleet = Fleet(plan, paths, Fabric(plan) if isolated else Loopback())
        fleet.make_certificates()
        linux.run_tool(programs / "baton", "certs", "--dir", paths.certificates, "--role", "operator", "colleague")
        fleet.add(plan.nodes)
        emulating = emulators.start(fleet.network, plan, paths.programs, paths.history) if isolated else []

        async def execute():
            await _Rig(fleet, document).execute(seconds)  # gRPC's channels must be made inside the loop.

        asyncio.run(execute())
        emulators.stop(emulating)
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
        watchers = [
            self._tracker.follow,
            self._faults.points.serve,
            Usage(self._fleet, self._tracker, self._history).watch,
            functools.partial(haste.watch, self._fleet, self._history),
        ]
        if self._document["name"] == "capped":
            watchers.append(functools.partial(wire.watch, self._fleet, self._history))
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
        certificates = {name: self._fleet.credentials("operator", name) for name in ("workload", "colleague")}
        api = {"endpoints": self._fleet.controller_endpoints, "certificates": certificates}
        operators = await Worker.start("audit.clients.operators", **api, **common)
        plan = self._fleet.plan
        while any(vm.name not in self._tracker.host_of for vm in plan.vms.values() if vm.group.group != LATE_GROUP):
            await asyncio.sleep(0.05)
        if plan.workload.network.declared:
            await capacities.declare(plan, self._api, self._history)
        guest_clients = await Worker.start("audit.clients.guest_clients", **common)
        if self._document["name"] == "restores":
            actions = StoreMistakes(self._fleet, self._api, self._history).make_for(seconds)
        else:
            actions = asyncio.sleep(seconds)
        actions = asyncio.create_task(actions)
        await self._faults.inflict(Clock(), actions)
        await actions
        await operators.finish()
        await guest_clients.finish()
