"""Each guest's outside client: it writes slots and reads them back, one call at a time, wherever the VM runs.

It finds the VM from the `run` events, not from the service. A call has no timeout, so a write is left unconfirmed
only when its connection breaks, or its client dies.
"""

import asyncio
import functools
import math
import os
import random
import time

from ..history import History, Tail
from ..machine.worker import Worker, serve, sleep_unless
from . import guest

SLOTS = 256
_READS_PER_WRITE = 0.5
_WRITES_S_PER_WORKER = 400
_POLL_S = 0.02
_LONGEST_POLL_S = 2


async def start(fleet):
    rates = _rates(fleet.plan)
    count = min(math.ceil(sum(rate for _, rate in rates) / _WRITES_S_PER_WORKER), len(rates), os.cpu_count())
    return [await _start_worker(fleet, rates[i::count], in_share=False, history_from=0) for i in range(count)]


async def start_in_share(fleet, history_from):
    """For the VMs that come to this machine. `history_from` is where this life of the share begins in its history."""
    rates = _rates(fleet.plan)
    return [await _start_worker(fleet, rates, in_share=True, history_from=history_from)] if rates else []


def _rates(plan):
    return [
        (vm.name, vm.group.client_writes_s) for vm in plan.real_vms if vm.group.client_writes_s and not vm.is_real_guest
    ]


async def _start_worker(fleet, rates, **settings):
    places = {"history_path": fleet.paths.history, "run_root": fleet.paths.run}
    return await Worker.start(__name__, rates=dict(rates), seed=fleet.plan.workload.seed, **places, **settings)


class Writer:
    def __init__(self, vm, rate, draws, history, run_root):
        self._vm = vm
        self._rate = rate
        self._draws = draws
        self._history = history
        self._run_root = run_root
        # The VM's latest `run` event.
        self._run = None
        self._ran_again = asyncio.Event()
        self._slots_to_read = []
        self._task = None

    def start(self, finishing):
        self._task = asyncio.create_task(self._write_until(finishing))

    def is_finished(self):
        if self._task.done():
            self._task.result()  # Raises whatever ended it.
        return self._task.done()

    def on_event(self, event):
        if event["ev"] == "run":
            self._run = event
            self._ran_again.set()

    async def write(self, slot, value):
        if slot not in self._slots_to_read:
            self._slots_to_read.append(slot)
        reply, where = await self._call(functools.partial(self._try_write, slot, value))
        self._history.record("write", vm=self._vm, slot=slot, value=value, confirmed=reply is not None, **where)

    async def read(self, slot):
        """False if it had no answer."""
        reply, where = await self._call(functools.partial(self._try_read, slot))
        if reply is not None:
            self._history.record("read", vm=self._vm, slot=slot, value=int(reply), **where)
        return reply is not None

    async def _write_until(self, finishing):
        due = time.monotonic() + self._draws.random() / self._rate
        while not await sleep_unless(finishing, due - time.monotonic()):
            await self.write(self._draws.randrange(SLOTS), self._draws.getrandbits(64))
            if self._draws.random() < _READS_PER_WRITE:
                await self.read(self._draws.choice(self._slots_to_read))
            # After an outage it does not hurry to make up more than a second's writes.
            due = max(due + self._draws.expovariate(self._rate), time.monotonic() - 1)
        for slot in self._slots_to_read:
            while not await self.read(slot):
                await asyncio.sleep(_POLL_S)

    async def _call(self, try_once):
        """Tries until it finds a process that runs the VM. The reply is None if the outcome is unknown."""
        wait_s = _POLL_S
        while True:
            self._ran_again.clear()
            where = {"host": self._run["host"], "epoch": self._run["epoch"], "t_call": time.monotonic()}
            try:
                return await try_once(where), where
            except guest.OutcomeUnknown:
                return None, where
            except guest.NotRunning:
                await sleep_unless(self._ran_again, wait_s)
                wait_s = min(2 * wait_s, _LONGEST_POLL_S)

    async def _try_write(self, slot, value, where):
        return await guest.call(self._run_root, where["host"], self._vm, f"write {slot} {value}")

    async def _try_read(self, slot, where):
        return await guest.call(self._run_root, where["host"], self._vm, f"read {slot}")


class ShareWriter(Writer):
    """Serves a VM only while it is on this machine, and dies with the machine, perhaps in the middle of a call."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        # It cannot know which slots were written on other machines.
        self._slots_to_read += range(SLOTS)
        self._vm_has_left = False

    def is_finished(self):
        return super().is_finished() or self._vm_has_left

    def on_event(self, event):
        super().on_event(event)
        self._vm_has_left = event["ev"] == "stop"

    async def _try_write(self, slot, value, where):
        """The history shows at every moment whether this write may be in the guest's hands."""
        self._history.record("writing", vm=self._vm, slot=slot, value=value, **where)
        try:
            return await super()._try_write(slot, value, where)
        except guest.NotRunning:
            self._history.record("not_written", vm=self._vm)
            raise


async def _main(finishing, rates, seed, history_path, run_root, in_share, history_from):
    history, tail = History(history_path), Tail(history_path, ["run", "stop"], history_from)
    make_writer = ShareWriter if in_share else Writer
    writers = {}
    while not (finishing.is_set() and all(writer.is_finished() for writer in writers.values())):
        for event in tail.read():
            if (vm := event["vm"]) not in rates:
                continue
            if vm not in writers:
                draws = random.Random(f"{seed} writes {vm} {event['host']} {event['epoch']}")
                writers[vm] = make_writer(vm, rates[vm], draws, history, run_root)
                writers[vm].start(finishing)
            writers[vm].on_event(event)
        await asyncio.sleep(_POLL_S)


if __name__ == "__main__":
    serve(_main)
