"""Each guest's outside client: it writes slots and reads them back, one call at a time, wherever the VM runs.

It finds the VM from the `run` events, not from the service. A call has no timeout, so a write is left unconfirmed
only when its connection breaks.
"""

import asyncio
import math
import os
import random
import time

from ..history import History, Tail
from . import guest
from .worker import Worker, serve, sleep_unless

SLOTS = 256
_READS_PER_WRITE = 0.5
_WRITES_S_PER_WORKER = 400
_POLL_S = 0.02


async def start(plan, paths):
    rates = [(vm.name, vm.group.client_writes_s) for vm in plan.real_vms if vm.group.client_writes_s]
    count = min(math.ceil(sum(rate for _, rate in rates) / _WRITES_S_PER_WORKER), len(rates), os.cpu_count())
    settings = {"seed": plan.workload.seed, "history_path": paths.history, "run_root": paths.run}
    return [await Worker.start(__name__, rates=dict(rates[i::count]), **settings) for i in range(count)]


class Writer:
    def __init__(self, vm, rate, draws, runs, history, run_root):
        self._vm = vm
        self._rate = rate
        self._draws = draws
        self._runs = runs
        self._history = history
        self._run_root = run_root
        self._written = []

    async def run(self, finishing):
        due = time.monotonic() + self._draws.random() / self._rate
        while not await sleep_unless(finishing, due - time.monotonic()):
            await self._write(self._draws.randrange(SLOTS), self._draws.getrandbits(64))
            if self._draws.random() < _READS_PER_WRITE:
                await self._read(self._draws.choice(self._written))
            # After an outage it does not hurry to make up more than a second's writes.
            due = max(due + self._draws.expovariate(self._rate), time.monotonic() - 1)
        for slot in self._written:
            while not await self._read(slot):
                await asyncio.sleep(_POLL_S)

    async def _write(self, slot, value):
        if slot not in self._written:
            self._written.append(slot)
        reply, where = await self._call(f"write {slot} {value}")
        self._history.record("write", vm=self._vm, slot=slot, value=value, confirmed=reply is not None, **where)

    async def _read(self, slot):
        reply, where = await self._call(f"read {slot}")
        if reply is not None:
            self._history.record("read", vm=self._vm, slot=slot, value=int(reply), **where)
        return reply is not None

    async def _call(self, request):
        """Waits for a process that runs the VM. The reply is None if the outcome is unknown."""
        while True:
            if run := self._runs.get(self._vm):
                where = {"host": run["host"], "epoch": run["epoch"], "t_call": time.monotonic()}
                try:
                    return await guest.call(self._run_root, run["host"], self._vm, request), where
                except guest.OutcomeUnknown:
                    return None, where
                except guest.NotRunning:
                    pass
            await asyncio.sleep(_POLL_S)


async def _main(finishing, rates, seed, history_path, run_root):
    history, tail, runs = History(history_path), Tail(history_path, ["run"]), {}
    writers = [
        Writer(vm, rate, random.Random(f"{seed} writes {vm}"), runs, history, run_root) for vm, rate in rates.items()
    ]
    writing = asyncio.gather(*(writer.run(finishing) for writer in writers))
    while not writing.done():
        runs.update((event["vm"], event) for event in tail.read())
        await asyncio.sleep(_POLL_S)
    await writing


if __name__ == "__main__":
    serve(_main)
