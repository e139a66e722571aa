"""Several clients for each guest, which race to write and read the same few slots."""

import asyncio
import itertools
import time

from workload.history import History
from workload.load import from_document
from workload.machine.worker import serve, sleep_unless
from workload.plan import Plan

from .. import namesakes
from . import guest_sockets

_CLIENTS_PER_VM = 2
_SLOTS = (0, 1, 100, 255)
_CALLS_PER_S = 10
# Of all clients together, which share one core.
_MOST_CALLS_PER_S = 700
_TIMEOUT_S = 3


class GuestClients:
    def __init__(self, run_root, history, draws):
        self._run_root = run_root
        self._history = history
        self._draws = draws
        # Each value is written once, so a read says which write it saw.
        self._values = itertools.count(1)

    async def use(self, vm, calls_per_s, finishing):
        while not await sleep_unless(finishing, self._draws.expovariate(calls_per_s)):
            if hosts := guest_sockets.hosts_with(self._run_root, vm):
                act = self._draws.choice([self._write, self._read])
                await act(self._draws.choice(hosts), vm, self._draws.choice(_SLOTS))

    async def take_last_look(self, vm):
        self._history.record("remains", vm=vm, found=await guest_sockets.states(self._run_root, vm, 30))
        for host in guest_sockets.hosts_with(self._run_root, vm):
            for slot in _SLOTS:
                await self._read(host, vm, slot, timeout_s=30)
            outcome, answer = await guest_sockets.ask(self._run_root, host, vm, "audit", 30)
            if outcome == "ok":
                step, sequence, digest = answer.split()
                self._history.record("hash", vm=vm, host=host, step=int(step), sequence=int(sequence), digest=digest)

    async def _write(self, host, vm, slot):
        value, t_call = next(self._values), time.monotonic()
        outcome, _ = await guest_sockets.ask(self._run_root, host, vm, f"write {slot} {value}", _TIMEOUT_S)
        if outcome != "refused":
            self._history.record(
                "write", vm=vm, host=host, slot=slot, value=value, confirmed=outcome == "ok", t_call=t_call
            )

    async def _read(self, host, vm, slot, timeout_s=_TIMEOUT_S):
        t_call = time.monotonic()
        outcome, answer = await guest_sockets.ask(self._run_root, host, vm, f"read {slot}", timeout_s)
        if outcome == "ok":
            self._history.record("read", vm=vm, host=host, slot=slot, value=int(answer), t_call=t_call)


async def main(finishing, document, history, run_root):
    plan = Plan(from_document(document))
    draws = plan.random("tenants")  # Renaming the stream would change what every seed draws.
    clients = GuestClients(run_root, History(history), draws)
    rate = min(_CALLS_PER_S, _MOST_CALLS_PER_S / _CLIENTS_PER_VM / len(plan.vms))
    vms = [*plan.vms, *(namesakes.NAMES if document["name"] == "contested" else [])]
    await asyncio.gather(*(clients.use(vm, rate, finishing) for vm in vms for _ in range(_CLIENTS_PER_VM)))
    await asyncio.gather(*map(clients.take_last_look, plan.vms))


if __name__ == "__main__":
    serve(main)
