"""Operators who work at cross purposes: they migrate, cancel, retune, drain, create and delete, all at once."""

import asyncio
import itertools
import time
from functools import partial

from google.protobuf.json_format import MessageToDict
from workload.history import History
from workload.load import from_document
from workload.machine.worker import serve
from workload.plan import Plan
from workload.specs import vm_spec

from .. import namesakes
from . import guest_sockets
from .api import Client

_MOVERS = 8
_UNFINISHED = ["QUEUED", "RUNNING", "CLEANING_UP"]
_PAGE = {"size": 1000}
_SETTLE_WITHIN_S = 60
_BULK = 0.95


class Operators:
    def __init__(self, plan, client, history, run_root, finishing):
        self._plan = plan
        self._client = client
        self._history = history
        self._run_root = run_root
        self._finishing = finishing
        self._draws = plan.random("operators")
        self._serials = itertools.count()

    async def set_up(self):
        async def create(vms):
            for vm in vms:
                while not await self._client.change("CreateVm", name=vm.name, host=vm.host.name, spec=self._spec(vm)):
                    await asyncio.sleep(0.1)

        while len(await self._client.read_all("ListHosts", "hosts")) < len(self._plan.hosts):
            await asyncio.sleep(0.1)
        vms = iter(self._plan.vms.values())
        await asyncio.gather(*(create(vms) for _ in range(_MOVERS)))
        await self._settle()

    async def work(self):
        async def repeat(job):
            while not self._finishing.is_set():
                await job()
                await self._dawdle(0.2)

        jobs = [self._migrate] * _MOVERS + [self._create_and_delete, *self._drains_and_surveys(), *self._other_jobs()]
        await asyncio.gather(*map(repeat, jobs))

    async def take_last_look(self):
        await self._settle()
        self._history.record("last_look")
        for method in ("ListHosts", "ListVms", "ListMigrations", "ListDrains"):
            await self._read_every_page(method, lambda page: {"page": page})
        await self._read_every_page("ListAudit", lambda page: page)

    def _drains_and_surveys(self):
        hosts = list(self._plan.hosts)
        # Each drainer has hosts of its own, so that it is known when one is cordoned.
        return [partial(self._drain, hosts[0::2]), partial(self._drain, hosts[1::2]), self._survey, self._survey]

    def _other_jobs(self):
        return []

    async def _migrate(self):
        request = {"vm": self._draws.choice(list(self._plan.vms)), "settings": self._settings()}
        if self._chance(0.2):
            request["destination"] = self._draws.choice(list(self._plan.hosts))
        if not (migration := await self._client.change("StartMigration", **request)):
            return
        name = migration["name"]
        await self._client.read("GetMigration", name=name)
        if self._chance(0.15):
            await self._dawdle(0.4)
            await self._client.change("CancelMigration", name=name)
        elif self._chance(0.2):
            await self._dawdle(0.4)
            settings = {"pause_budget_ms": self._draws.choice([100, 200, 400])}
            await self._client.change("UpdateMigration", name=name, settings=settings)
        while migration and migration["state"] in _UNFINISHED and not self._finishing.is_set():
            await self._dawdle(0.1)
            migration = await self._client.read("GetMigration", name=name)
        if migration and migration["state"] == "FAILED":
            await self._probe(migration)
            await self._client.change("UpdateMigration", name=name, settings={"pause_budget_ms": 500})
        await self._client.read("GetVm", name=request["vm"])

    async def _probe(self, migration):
        vm, t_call = migration["vm"], time.monotonic()
        found = await guest_sockets.states(self._run_root, vm, 0.5)
        self._history.record("probe", vm=vm, migration=migration["name"], found=found, t_call=t_call)

    async def _drain(self, own_hosts):
        selector = {"hosts": self._draws.sample(own_hosts, self._draws.choice([1, 2]))}
        limits = {"parallel": self._draws.choice([0, 2, 3]), "per_host": self._draws.choice([0, 1, 2])}
        limits["per_rack"] = self._draws.choice([0, 0, 1, 2])
        if self._chance(0.2):
            await self._client.change("StartDrain", selector=selector, dry_run=True)
        drain = await self._client.change("StartDrain", selector=selector, limits=limits, settings=self._settings())
        if drain:
            await self._follow_drain(drain["name"], self._draws.uniform(1, 15))
            if self._chance(0.5):
                await self._client.change("CancelDrain", name=drain["name"])
            await self._survey()
        await self._client.change("UndrainHosts", selector=selector)

    async def _follow_drain(self, name, seconds):
        async def look():
            await self._dawdle(0.2)
            await self._client.read("ListMigrations", page=_PAGE, filter={"drain": name})
            return await self._client.read("GetDrain", name=name)

        give_up = time.monotonic() + seconds
        while time.monotonic() < give_up and (drain := await look()) and drain["state"] == "RUNNING":
            if self._chance(0.08) and await self._client.change("PauseDrain", name=name):
                await self._client.read("ListMigrations", page=_PAGE, filter={"drain": name})
                for _ in range(5):
                    await look()
                await self._client.change("ResumeDrain", name=name)

    async def _create_and_delete(self):
        name = f"visitor-{next(self._serials)}"
        request = {"name": name, "spec": self._spec(self._plan.vms["racing-0"]), "idempotency_key": name}
        if not await self._client.change("CreateVm", **request):
            return
        await self._client.read("GetVm", name=name)
        await self._client.change("CreateVm", **{**request, "name": f"{name}-impostor"})
        await self._dawdle(1)
        while not await self._client.change("DeleteVm", name=name) and await self._client.read("GetVm", name=name):
            await self._dawdle(0.5)
        await self._client.read("GetVm", name=name)

    async def _survey(self):
        await self._client.read_all("ListHosts", "hosts")
        await self._client.read_all("ListVms", "vms")
        await self._client.read_all("ListMigrations", "migrations", filter={"states": _UNFINISHED})
        await self._client.read("ListDrains", states=["RUNNING", "PAUSED"])

    async def _settle(self):
        """Waits for the cluster to come to rest. If it does not, the record shows that."""
        give_up = time.monotonic() + _SETTLE_WITHIN_S
        while time.monotonic() < give_up:
            moving = (await self._client.read("ListMigrations", filter={"states": _UNFINISHED}))["migrations"]
            vms = await self._client.read_all("ListVms", "vms")
            hosts = [host for host in await self._client.read_all("ListHosts", "hosts") if host["state"] != "FENCED"]
            busy = [host for host in hosts if host["reserved_slots"] or host["state"] != "UP"]
            if not moving and not busy and all(vm["state"] == "RUNNING" for vm in vms):
                return
            await asyncio.sleep(0.2)

    async def _read_every_page(self, method, request_for):
        page = {"size": 200}
        while token := (await self._client.read(method, **request_for(page)))["next_page_token"]:
            page = {**page, "token": token}

    def _spec(self, vm):
        return MessageToDict(vm_spec(vm, self._plan.workload.seed), preserving_proto_field_name=True)

    def _settings(self):
        return {
            "pause_budget_ms": self._draws.choice([100, 300, 300]),
            "deadline_ms": self._draws.choice([300, 2000, 10_000, 10_000]),
            "max_throttle_percent": self._draws.choice([0, 99, 99]),
        }

    def _chance(self, share):
        return self._draws.random() < share

    async def _dawdle(self, most_s):
        await asyncio.sleep(self._draws.uniform(0, most_s))


class PeakOperators(Operators):
    """The same, while one half of the fleet is drained all at once, and then the other."""

    def _drains_and_surveys(self):
        return [partial(self._drain_half, itertools.cycle(["east", "west"]))]

    async def _drain_half(self, halves):
        half = next(halves)
        selector = {"hosts": [name for name in self._plan.hosts if name.startswith(half)]}
        limits = {"parallel": len(self._plan.vms), "at_once": True}
        drain = await self._client.change("StartDrain", selector=selector, limits=limits)
        # The next wave does not wait for stragglers. The last wave has no next, and runs to its end.
        while not _has_moved_the_bulk(drain) or self._finishing.is_set():
            await self._survey()
            await self._dawdle(3)
            drain = await self._client.read("GetDrain", name=drain["name"])
            if drain["state"] != "RUNNING":
                break
        await self._survey()
        await self._client.change("UndrainHosts", selector=selector)

    def _settings(self):
        return {**super()._settings(), "deadline_ms": self._draws.choice([2000, 10_000, 40_000])}


def _has_moved_the_bulk(drain):
    return drain["vms_total"] > 0 and drain["vms_moved"] >= _BULK * drain["vms_total"]


class LopsidedOperators(PeakOperators):
    def _settings(self):
        """On a thin link that a drain is using, 10 s would not be ample. It must still end before the last look."""
        return {**super()._settings(), "deadline_ms": self._draws.choice([2000, 50_000])}


class ContestingOperators(Operators):
    """The same, while others race to create a VM, move it, delete it as soon as they may, and use its name again."""

    def _other_jobs(self):
        return [partial(self._use_name, name) for name in namesakes.NAMES]

    async def _use_name(self, name):
        spec = self._spec(self._plan.vms["racing-0"])
        rivals = [self._tight_host(), self._tight_host(), self._tight_host() if self._chance(0.7) else ""]
        create = partial(self._client.change_for_certain, "CreateVm", name=name, spec=spec)
        if not any(await asyncio.gather(*(create(host=host) for host in rivals))):
            return
        await self._dawdle(1)
        destination = {"destination": self._tight_host()} if self._chance(0.5) else {}
        await self._client.change_for_certain("StartMigration", vm=name, settings=self._settings(), **destination)
        while not await self._client.change_for_certain("DeleteVm", name=name):
            await self._dawdle(0.1)
        while await self._client.read("GetVm", name=name):
            await self._dawdle(0.05)
        self._history.record("freed", vm=name, found=await guest_sockets.states(self._run_root, name, 0.5))

    def _tight_host(self):
        return self._draws.choice([name for name in self._plan.hosts if name.startswith("tight")])


_BY_SCENARIO = {
    "audit": Operators,
    "peak": PeakOperators,
    "lopsided": LopsidedOperators,
    "contested": ContestingOperators,
}


async def main(finishing, document, history, run_root, endpoints, certificates):
    plan, history = Plan(from_document(document)), History(history)
    client = Client(endpoints, certificates, history, plan.random("client"))
    operators = _BY_SCENARIO[document["name"]](plan, client, history, run_root, finishing)
    await operators.set_up()
    async with asyncio.TaskGroup() as tasks:
        watches = [tasks.create_task(client.watch(controller)) for controller in range(len(endpoints))]
        await operators.work()
        await operators.take_last_look()
        for watch in watches:
            watch.cancel()


if __name__ == "__main__":
    serve(main)
