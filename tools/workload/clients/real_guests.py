"""Each real guest's outside clients, which hold their TCP connections for as long as it lives.

One writes slots and reads them back, as for any VM. The other asks for nothing, every 2 ms while the guest migrates,
and records how long it waited. As each attempt begins and ends, it asks how much work the guest has done.
"""

import asyncio
import math
import os
import random
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ..history import History, Tail
from ..machine.worker import Worker, serve, sleep_unless
from ..plan import Plan
from ..real_guests import inspection, setup
from . import guest
from .writers import Writer

Event = dict[str, Any]

_PORT = 7
_GUESTS_PER_WORKER = 6
_POLL_S = 0.02
_ASK_EVERY_S = 0.002
_ASK_AT_REST_EVERY_S = 0.5
_SHORTEST_WAIT_RECORDED_S = 0.005
# It is audited with no bad page, block or answer of a device.
_FLAWLESS = "0 0 0"


async def start(plan: Plan, history: History) -> list[Worker]:
    """Returns once every guest has booted."""
    addresses = setup.addresses(plan)
    for vm in plan.real_guests:
        await Connection(vm.name, addresses[vm.name], history).call_once_and_close("stat")
    for vm in plan.real_guests:
        [qemu] = inspection.qemus_of(vm.name)
        memory = await asyncio.to_thread(inspection.nonzero_memory_bytes, vm, qemu)
        history.record("size", vm=vm.name, host=vm.host.name, nonzero_bytes=memory + vm.device_bytes)
    guests = [(vm.name, addresses[vm.name], vm.group.client_writes_s) for vm in plan.real_guests]
    count = min(math.ceil(len(guests) / _GUESTS_PER_WORKER), os.cpu_count() or 1)
    settings = {"seed": plan.workload.seed, "history_path": history.path}
    return [await Worker.start(__name__, guests=guests[i::count], **settings) for i in range(count)]


class Connection:
    """Makes one call at a time. It is dialled again only if it breaks, which is recorded, or if the guest restarts."""

    def __init__(self, vm: str, address: str, history: History) -> None:
        self._vm = vm
        self._address = address
        self._history = history
        self._ends: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    def close(self) -> None:
        if self._ends:
            self._ends[1].transport.abort()
        self._ends = None

    async def dial(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        while not self._ends:
            try:
                async with asyncio.timeout(1):
                    self._ends = await asyncio.open_connection(self._address, _PORT)
            except OSError:
                await asyncio.sleep(0.1)
        return self._ends

    async def call(self, request: str) -> str:
        """Returns what follows `ok`."""
        reader, writer = ends = await self.dial()
        try:
            writer.write(f"{request}\n".encode())
            reply = (await reader.readline()).decode()
        except OSError:
            reply = ""
        if reply.startswith("ok") and reply.endswith("\n"):
            return reply[2:].strip()
        if self._ends is ends:
            self._history.record("connection_broken", vm=self._vm, reply=reply)
            self.close()
        raise guest.OutcomeUnknown

    async def call_once_and_close(self, request: str) -> None:
        await self.call(request)
        self.close()


class GuestWriter(Writer):
    def __init__(self, connection: Connection, vm: str, rate: float, draws: random.Random, history: History) -> None:
        super().__init__(vm, rate, draws, history, run_root=None)
        self._connection = connection

    async def _try_write(self, slot: int, value: int, where: Event) -> str:
        return await self._connection.call(f"write {slot} {value}")

    async def _try_read(self, slot: int, where: Event) -> str:
        return await self._connection.call(f"read {slot}")


class Clients:
    def __init__(self, vm: str, address: str, rate: float, seed: int, history: History) -> None:
        self._vm = vm
        self._history = history
        self._asking, self._writing = Connection(vm, address, history), Connection(vm, address, history)
        self._writer = GuestWriter(self._writing, vm, rate, random.Random(f"{seed} writes {vm}"), history)
        self._writes = rate > 0
        self._has_run = asyncio.Event()
        self._migrating = asyncio.Event()
        self._run: Event = {}

    def on_event(self, event: Event) -> None:
        if event["ev"] == "attempt":
            self._migrating.set()
        elif event["ev"] == "attempt_over":
            self._migrating.clear()
        else:
            self._run = event
            self._has_run.set()
            self._writer.on_event(event)
            if event["from"] == "restart":
                self._asking.close()
                self._writing.close()

    async def serve(self, finishing: asyncio.Event) -> None:
        await self._has_run.wait()
        if self._writes:
            self._writer.start(finishing)
        was_migrating = None
        while not finishing.is_set():
            migrating = self._migrating.is_set()
            if migrating == was_migrating:
                await self._ask("ping")
            elif stat := await self._ask("stat"):
                self._history.record("worked", vm=self._vm, pages=int(stat.split()[1]), migrating=migrating)
                was_migrating = migrating
            if self._migrating.is_set():
                await asyncio.sleep(_ASK_EVERY_S)
            else:
                await sleep_unless(self._migrating, _ASK_AT_REST_EVERY_S)
        if was_migrating and (stat := await self._try("stat")):
            self._history.record("worked", vm=self._vm, pages=int(stat.split()[1]), migrating=False)
        await _until(lambda: not self._writes or self._writer.is_finished())
        while (flaws := await self._try("audit")) is None:
            await asyncio.sleep(_POLL_S)
        where = {field: self._run[field] for field in ("vm", "host", "step", "sequence")}
        self._history.record("audit", digest=flaws, expected=_FLAWLESS, **where)

    async def _ask(self, request: str) -> str | None:
        await self._asking.dial()
        asked = time.monotonic()
        answer = await self._try(request)
        if answer is not None and time.monotonic() - asked >= _SHORTEST_WAIT_RECORDED_S:
            self._history.record("waited", vm=self._vm, t_call=asked)
        return answer

    async def _try(self, request: str) -> str | None:
        try:
            return await self._asking.call(request)
        except guest.OutcomeUnknown:
            return None


async def _until(condition: Callable[[], bool]) -> None:
    while not condition():
        await asyncio.sleep(_POLL_S)


async def _main(finishing: asyncio.Event, guests: list[tuple[str, str, float]], seed: int, history_path: Path) -> None:
    history, tail = History(history_path), Tail(history_path, ["run", "attempt", "attempt_over"])
    clients = {vm: Clients(vm, address, rate, seed, history) for vm, address, rate in guests}
    serving = asyncio.gather(*(each.serve(finishing) for each in clients.values()))
    while not serving.done():
        for event in tail.read():
            if event["vm"] in clients:
                clients[event["vm"]].on_event(event)
        await asyncio.sleep(_POLL_S)
    await serving


if __name__ == "__main__":
    serve(_main)
