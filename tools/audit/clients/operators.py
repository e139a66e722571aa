"""Operators who work at cross purposes: they migrate, cancel, retune, drain, create and delete, all at once."""

import asyncio
import itertools
import time
from functools import partial

from google.protobuf.json_format import MessageToDict
from workload.history import History
from workload.load import from_document
from workload.machine.worker import serve, sleep_unless
from workload.plan import Plan
from workload.specs import vm_spec

from .. import namesakes
from ..record import AFTERMATH_S
from ..scenario import LATE_GROUP
from . import guest_sockets
from .api import Client

_MOVERS = 8
_UNFINISHED = ["QUEUED", "RUNNING", "CLEANING_UP"]
_PAGE = {"size": 1000}
_SETTLE_WITHIN_S = 60
_BULK = 0.95
# For all of a drain: about an eighth of what its hosts' links carry.
_CAP_BYTES_PER_S = 24_000_000


class Operators:
    def __init__(self, plan, client, colleague, history, run_root, finishing):
        self._plan = plan
        self._client = client
        # A client with another certificate, and so the owner of other cordons.
        self._colleague = colleague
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
        vms = (vm for vm in self._plan.vms.values() if vm.group.group != LATE_GROUP)
        await asyncio.gather(*(create(vms) for _ in range(_MOVERS)))
        await self._settle()

    async def work(self):
        async def repeat(job):
            while not self._finishing.is_set():
                await job()
                await self._dawdle(0.2)

        jobs = [*self._movers(), *self._drains_and_surveys(), *self._other_jobs()]
        await asyncio.gather(*map(repeat, jobs))

    async def take_last_look(self):
        await self._settle()
        self._history.record("last_look")
        for method in ("ListHosts", "ListVms", "ListMigrations", "ListDrains"):
            await self._read_every_page(method, lambda page: {"page": page})
        await self._read_every_page("ListAudit", lambda page: page)

    def _movers(self):
        return [self._migrate] * _MOVERS

    def _drains_and_surveys(self):
        hosts = list(self._plan.hosts)
        # Each drainer has hosts of its own, so that it is known when one is cordoned.
        return [partial(self._drain, hosts[0::2]), partial(self._drain, hosts[1::2]), self._survey, self._survey]

    def _other_jobs(self):
        return [self._create_and_delete, self._hold_a_host]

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
        request = {"name": name, "spec": self._spec(self._plan.vms["racing-0"])}
        for tries in itertools.count():
            request["idempotency_key"] = f"{name}-{tries}"
            if vm := await self._client.change("CreateVm", **request):
                break
            await self._dawdle(0.5)
        await self._client.read("GetVm", name=name)
        await self._client.change("CreateVm", **{**request, "name": f"{name}-impostor"})
        await self._dawdle(1)
        while not await self._client.change("DeleteVm", name=name, etag=vm["etag"]):
            await self._dawdle(0.5)
        await self._client.read("GetVm", name=name)

    async def _hold_a_host(self):
        """The colleague cordons one, usually one that is being drained, and looks at it whenever it is called safe."""
        cordoned = await self._colleague.read_all("ListHosts", "hosts", only_cordoned=True)
        names = [host["spec"]["name"] for host in cordoned] if cordoned and self._chance(0.8) else self._plan.hosts
        host = self._draws.choice(list(names))
        cordon = await self._colleague.change("CordonHosts", selector={"hosts": [host]}, reason="repairs")
        if not cordon:
            return
        await self._client.change("UncordonHosts", cordon=cordon["name"])
        for _ in range(self._draws.randrange(30)):
            if (await self._colleague.read("GetHost", name=host))["safe_to_reboot"]:
                self._history.record("safe", host=host, found=await guest_sockets.vms_on(self._run_root, host))
            await self._dawdle(0.4)
        await self._colleague.change("UncordonHosts", cordon=cordon["name"])
        await self._client.read("GetHost", name=host)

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
        await self._drain_all(self._selector_of(next(halves)), parallel=len(self._plan.vms), at_once=True)

    def _selector_of(self, half):
        return {"hosts": [name for name in self._plan.hosts if name.startswith(half)]}

    async def _drain_all(self, selector, **limits):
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


class CappingOperators(PeakOperators):
    """Only drains move VMs, each under a cap on its hosts, on their racks, or on the drain itself."""

    def _movers(self):
        return []

    def _drains_and_surveys(self):
        kinds = self._draws.sample(["host", "rack", "drain"], 3)
        return [partial(self._drain_under_a_cap, itertools.cycle(["east", "west"]), itertools.cycle(kinds))]

    async def _drain_under_a_cap(self, halves, kinds):
        selector, kind = self._selector_of(next(halves)), next(kinds)
        if kind == "drain":
            return await self._drain_all(selector, cap_bytes_per_s=_CAP_BYTES_PER_S)
        if kind == "host":
            names = selector["hosts"]
            set_cap = partial(self._client.change, "SetHostBandwidth", selector=selector)
        else:
            names = sorted({self._plan.hosts[host].rack for host in selector["hosts"]})
            set_cap = partial(self._client.change, "SetRackBandwidth", racks=names)
        await set_cap(bandwidth={"cap_bytes_per_s": _CAP_BYTES_PER_S // len(names)})
        await self._drain_all(selector)
        await set_cap(bandwidth={"cap_bytes_per_s": 0})


class RestoringOperators(Operators):
    """The same, on a store that forgets. They create VMs, delete none, and follow the runbook."""

    async def work(self):
        await asyncio.gather(super().work(), self._create_late_vms())

    async def take_last_look(self):
        # An old store brings back cordons that were lifted, and a host that is away holds back what it may have.
        give_up = time.monotonic() + _SETTLE_WITHIN_S
        while time.monotonic() < give_up and not await self._has_every_record():
            await self._adopt()
            await self._recover()
            await self._dawdle(0.4)
        await self._client.change("UndrainHosts", selector={"hosts": list(self._plan.hosts)})
        await super().take_last_look()

    def _other_jobs(self):
        return [self._adopt, self._recover]

    async def _create_late_vms(self):
        for vm in (vm for vm in self._plan.vms.values() if vm.group.group == LATE_GROUP):
            await sleep_unless(self._finishing, self._draws.uniform(0, 8))
            # A creation can itself be lost, before its host has heard of it.
            while not guest_sockets.hosts_with(self._run_root, vm.name):
                await self._client.change("CreateVm", name=vm.name, spec=self._spec(vm))
                await self._dawdle(1)

    async def _adopt(self):
        """It ends only a copy that gave its VM up to one which is recorded and runs."""
        copies = await self._client.read_all("ListVms", "vms", states=["UNRECORDED"])
        given_up = [vm for vm in copies if "given the VM up" in vm["waiting_for"]]
        for vm in (vm for vm in copies if "left running" in vm["waiting_for"]):
            await self._client.change("AdoptVm", name=vm["name"], host=vm["host"], etag=vm["etag"])
        for vm in given_up:
            copy = {"name": vm["name"], "host": vm["host"], "etag": vm["etag"]}
            recorded = await self._client.read("GetVm", name=vm["name"])
            if recorded and recorded["state"] == "RUNNING" and recorded["host"] != vm["host"]:
                await self._client.change("EndUnrecordedVm", **copy)
            elif await self._has_no_process(
                vm["name"], {each["host"] for each in given_up if each["name"] == vm["name"]}
            ):
                await self._client.change("AdoptVm", **copy)

    async def _recover(self):
        for vm in await self._client.read_all("ListVms", "vms", states=["MISSING"]):
            if await self._has_no_process(vm["name"]):
                await self._client.change("RecoverVms", names=[vm["name"]], etags=[vm["etag"]])

    async def _has_no_process(self, vm, except_on=()):
        """A host that is away may be about to start one. So all must be up, for longer than it takes to miss one."""
        for _ in range(AFTERMATH_S * 4):
            await asyncio.sleep(0.25)
            up = [host for host in await self._client.read_all("ListHosts", "hosts") if host["state"] == "UP"]
            if len(up) < len(self._plan.hosts) or set(guest_sockets.hosts_with(self._run_root, vm)) - set(except_on):
                return False
        return True

    async def _has_every_record(self):
        listed = [(vm["name"], vm["state"]) for vm in await self._client.read_all("ListVms", "vms")]
        return sorted(listed) == [(name, "RUNNING") for name in sorted(self._plan.vms)]


class ContestingOperators(Operators):
    """The same, while others race to create a VM, move it, delete it as soon as they may, and use its name again."""

    def _other_jobs(self):
        return [*super()._other_jobs(), *(partial(self._use_name, name) for name in namesakes.NAMES)]

    async def _use_name(self, name):
        spec = self._spec(self._plan.vms["racing-0"])
        rivals = [self._tight_host(), self._tight_host(), self._tight_host() if self._chance(0.7) else ""]
        create = partial(self._client.change, "CreateVm", name=name, spec=spec)
        created = [vm for vm in await asyncio.gather(*(create(host=host) for host in rivals)) if vm]
        if not created:
            return
        await self._dawdle(1)
        destination = {"destination": self._tight_host()} if self._chance(0.5) else {}
        await self._client.change("StartMigration", vm=name, settings=self._settings(), **destination)
        while not await self._client.change("DeleteVm", name=name, etag=created[0]["etag"]):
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
    "capped": CappingOperators,
    "restores": RestoringOperators,
}


async def main(finishing, document, history, run_root, endpoints, certificates):
    plan, history = Plan(from_document(document)), History(history)
    client, colleague = (
        Client(endpoints, path, history, plan.random(name), name) for name, path in certificates.items()
    )
    operators = _BY_SCENARIO[document["name"]](plan, client, colleague, history, run_root, finishing)
    await operators.set_up()
    async with asyncio.TaskGroup() as tasks:
        watches = [tasks.create_task(client.watch(controller)) for controller in range(len(endpoints))]
        await operators.work()
        await operators.take_last_look()
        for watch in watches:
            watch.cancel()


if __name__ == "__main__":
    serve(main)
