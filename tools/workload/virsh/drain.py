"""Boots a workload's real guests under libvirt, and drains them as an operator's script would. Baton does not run.

The guests, their clients and the links are those of Baton's run. Each source moves a few guests at a time, each to the
destination that has the fewest arriving.
"""

import asyncio
import json
import re
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .. import CannotRun, history, plain_tcp
from ..checker.figures import percentile
from ..checker.floor import predicted_floor_s
from ..checker.real_guests import longest_wait_ms, work_lost_percent
from ..clients import real_guests as clients
from ..machine import emulators, linux, sandbox
from ..machine.network import Fabric
from ..plan import Plan, Vm
from ..real_guests import setup
from . import domain, hosts


@dataclass(frozen=True)
class Tuning:
    # From each source.
    at_once: int
    channels: int
    downtime_ms: int
    # 0 is no compression.
    zstd_level: int = 0

    def __str__(self) -> str:
        return f"{self.at_once},{self.channels},{self.downtime_ms}" + (f",{self.zstd_level}" if self.zstd_level else "")


def tuning(text: str) -> Tuning:
    if not re.fullmatch(r"[1-9]\d*(,[1-9]\d*){2,3}", text):
        raise CannotRun(f"--virsh takes three or four whole numbers above 0, such as 2,1,30, not {text!r}")
    return Tuning(*map(int, text.split(",")))


def obstacle(plan: Plan) -> str | None:
    """Why virsh cannot stand in for this workload, or None."""
    if not all(vm.is_real_guest and not vm.device_count for vm in plan.vms.values()):
        return "every VM must be a real guest with no simulated devices"
    if not plan.workload.tls or plan.tenant_flows:
        return "it runs with TLS, and without tenant_flows"
    return plain_tcp.obstacle(plan, "cubic")


def launch(plan: Plan, tuned: Tuning, programs: Path, out: Path) -> int:
    """Writes summary.json, with only the figures that apply. Returns the exit status."""
    if problem := obstacle(plan):
        raise CannotRun(f"--virsh cannot run this workload: {problem}")
    setup.check_machine(programs)
    hosts.check_machine()

    def work(scratch: sandbox.Scratch) -> int:
        # libvirt waits until each QEMU that it ends has been reaped, which the sandbox's keeper does.
        linux.adopt_orphans(False)
        record, fabric = history.History(scratch.memory / "history"), Fabric(plan)
        setup.make_images(plan, scratch.storage)
        setup.make_network(plan, fabric)
        emulating = emulators.start(fabric, plan, programs, record.path)
        drain = _Drain(plan, tuned, hosts.Hosts(plan, fabric, scratch.memory, out / "logs"), record)
        asyncio.run(drain.run(scratch.storage / "images"))
        emulators.stop(emulating)
        events = history.read(record.path)
        history.write(out / "history.jsonl", events)
        summary = summarize(plan, events)
        (out / "summary.json").write_text(json.dumps(summary, indent=2) + "\n")
        print(f"{plan.workload.name}, seed {plan.workload.seed}, virsh {tuned}: {json.dumps(summary)}")
        return 0 if summary["ok"] else 1

    return int(sandbox.run(work, isolated=True))


def summarize(plan: Plan, events: list[dict[str, Any]]) -> dict[str, Any]:
    def all_of(kind: str) -> list[dict[str, Any]]:
        return [event for event in events if event["ev"] == kind]

    def spread(values: list[float]) -> dict[str, float]:
        return {name: round(percentile(values, rank), 4) for name, rank in (("p50", 50), ("p99", 99), ("max", 100))}

    if troubles := all_of("trouble"):
        return {"ok": False, "violations": [each["what"] for each in troubles]}
    violations = [f"a connection to {each['vm']} broke" for each in all_of("connection_broken")]
    violations += [f"{each['vm']} has bad pages" for each in all_of("audit") if each["digest"] != each["expected"]]
    moves, waits = all_of("moved"), all_of("waited")
    drain_s = max(move["t_running"] for move in moves) - min(move["t_call"] for move in moves)
    floor_s = predicted_floor_s(plan, {size["vm"]: size["nonzero_bytes"] for size in all_of("size")})
    return {
        "ok": not violations,
        "violations": violations,
        "drain_s": round(drain_s, 4),
        "floor_s": round(floor_s, 4) or None,
        "drain_over_floor": round(drain_s / floor_s, 4) if floor_s else None,
        "pause_ms": spread([each["ms"] for each in all_of("downtime")]),
        "blackout_ms": spread([longest_wait_ms(waits, move["vm"], move["t_call"], move["t"]) for move in moves]),
        "work_lost_percent": spread(lost) if (lost := list(work_lost_percent(all_of("worked")))) else None,
    }


class _Drain:
    def __init__(self, plan: Plan, tuned: Tuning, daemons: hosts.Hosts, record: history.History) -> None:
        self._plan = plan
        self._tuning = tuned
        self._hosts = daemons
        self._history = record
        self._arriving = {host.name: 0 for host in plain_tcp.destinations(plan)}
        self._turns = {host: asyncio.Semaphore(tuned.at_once) for host in plan.hosts}
        self._running_since: dict[str, asyncio.Future[float]] = {}
        # Of each guest, for each destination.
        self._definitions: dict[tuple[str, str], Path] = {}

    async def run(self, images: Path) -> None:
        try:
            async with asyncio.timeout(self._plan.workload.limit_s):
                await self._boot_and_drain(images)
        except (hosts.VirshFailed, TimeoutError) as error:
            self._history.record("trouble", what=str(error) or "limit_s ran out")

    async def _boot_and_drain(self, images: Path) -> None:
        guests = self._plan.real_guests
        self._running_since = {vm.name: asyncio.Future() for vm in guests}
        await asyncio.gather(*map(self._hosts.await_daemon, self._plan.hosts))
        watching = [asyncio.create_task(self._watch(host)) for host in self._arriving]
        await asyncio.gather(*(self._boot(vm, images) for vm in guests))
        workers = await clients.start(self._plan, self._history)
        await asyncio.sleep(self._plan.workload.actions[0].at_s)
        destinations = await asyncio.gather(*map(self._move, guests))
        await asyncio.gather(*(worker.finish() for worker in workers))
        await asyncio.gather(*map(self._record_downtime, guests, destinations))
        for task in watching:
            task.cancel()
        await asyncio.wait(watching)

    async def _boot(self, vm: Vm, images: Path) -> None:
        definition = images / f"{vm.name}.xml"
        definition.write_text(domain.on_cores(domain.xml_of(vm, self._plan, images), self._hosts.cores[vm.host.name]))
        await self._hosts.virsh(vm.host.name, "create", definition)
        running = await self._hosts.virsh(vm.host.name, "dumpxml", "--migratable", vm.name)
        for host in self._arriving:
            self._definitions[vm.name, host] = images / f"{vm.name}@{host}.xml"
            self._definitions[vm.name, host].write_text(domain.on_cores(running, self._hosts.cores[host]))
        await self._hosts.virsh(vm.host.name, "migrate-setmaxdowntime", vm.name, str(self._tuning.downtime_ms))
        self._history.record("run", vm=vm.name, host=vm.host.name, epoch=1, step=0, sequence=0, **{"from": "boot"})

    async def _watch(self, destination: str) -> None:
        """A drain is timed until its last guest runs, and `virsh migrate` returns only once it has cleaned up."""
        events = await self._hosts.start_virsh(destination, "event", "--event", "lifecycle", "--loop")
        assert events.stdout
        try:
            async for line in events.stdout:
                if resumed := re.search(r"domain '(.*)': Resumed Migrated", line.decode()):
                    self._running_since[resumed[1]].set_result(time.monotonic())
        finally:
            events.kill()
            await events.wait()

    async def _move(self, vm: Vm) -> str:
        # libvirt cannot tell that the hosts share the disk's folder, and so calls the move unsafe.
        flags = ["--live", "--p2p", "--tls", "--unsafe"]
        if self._tuning.channels > 1 or self._tuning.zstd_level:
            flags += ["--parallel", "--parallel-connections", str(self._tuning.channels)]
        if self._tuning.zstd_level:
            flags += ["--compressed", "--comp-methods", "zstd", "--comp-zstd-level", str(self._tuning.zstd_level)]
        async with self._turns[vm.host.name]:
            destination = min(self._arriving, key=self._arriving.__getitem__)
            self._arriving[destination] += 1
            flags += ["--xml", str(self._definitions[vm.name, destination])]
            began = time.monotonic()
            self._history.record("attempt", vm=vm.name)
            await self._hosts.virsh(vm.host.name, "migrate", *flags, vm.name, self._hosts.uri(destination))
            self._arriving[destination] -= 1
        self._history.record("attempt_over", vm=vm.name)
        self._history.record("moved", vm=vm.name, t_call=began, t_running=await self._running_since[vm.name])
        return destination

    async def _record_downtime(self, vm: Vm, destination: str) -> None:
        """By libvirt's own word: from the stop on the source to the start on the destination."""
        printed = await self._hosts.virsh(destination, "domjobinfo", vm.name, "--completed", "--rawstats")
        [downtime_ms] = re.findall(r"^downtime: (\d+)", printed, re.MULTILINE)
        self._history.record("downtime", vm=vm.name, ms=int(downtime_ms))
