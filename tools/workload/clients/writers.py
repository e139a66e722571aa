"""Each guest's outside client: it writes slots and reads them back, one call at a time, wherever the VM runs.

It finds the VM from the `run` events, not from the service. A call has no timeout, so a write is left unconfirmed
only when its connection breaks, or its client dies.
"""

import asyncio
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


async def start(plan, paths, share_from=None):
    """On a machine that runs a share, `share_from` is where this life begins in its history."""
    rates = [(vm.name, vm.group.client_writes_s) for vm in plan.real_vms if vm.group.client_writes_s]
    count = min(math.ceil(sum(rate for _, rate in rates) / _WRITES_S_PER_WORKER), len(rates), os.cpu_count())
    count = count if share_from is None else min(count, 1)
    settings = {"seed": plan.workload.seed, "history_path": paths.history, "run_root": paths.run}
    settings["share_from"] = share_from
    return [await Worker.start(__name__, rates=dict(rates[i::count]), **settings) for i in range(count)]


class Writer:
    def __init__(self, vm, rate, draws, history, run_root, may_die=False):
        self._may_die = may_die
        self._vm = vm
        self._rate = rate
        self._draws = draws
        self._history = history
        self._run_root = run_root
        self._run = None
        self._ran_again = asyncio.Event()
        self.slots = []
        self.stopped = False

    def on_event(self, event):
        self.stopped = event["ev"] == "stop"
        if not self.stopped:
            self._run = event
            self._ran_again.set()

    async def write_until(self, finishing):
        due = time.monotonic() + self._draws.random() / self._rate
        while not await sleep_unless(finishing, due - time.monotonic()):
            await self._write(self._draws.randrange(SLOTS), self._draws.getrandbits(64))
            if self._draws.random() < _READS_PER_WRITE:
                await self._read(self._draws.choice(self.slots))
            # After an outage it does not hurry to make up more than a second's writes.
            due = max(due + self._draws.expovariate(self._rate), time.monotonic() - 1)
        for slot in self.slots:
            while not await self._read(slot):
                await asyncio.sleep(_POLL_S)

    async def _write(self, slot, value):
        if slot not in self.slots:
            self.slots.append(slot)
        # On a machine that loses power the client dies too, perhaps in the middle of this call.
        announced = {"slot": slot, "value": value} if self._may_die else None
        reply, where = await self._call(f"write {slot} {value}", announced)
        self._history.record("write", vm=self._vm, slot=slot, value=value, confirmed=reply is not None, **where)

    async def _read(self, slot):
        reply, where = await self._call(f"read {slot}")
        if reply is not None:
            self._history.record("read", vm=self._vm, slot=slot, value=int(reply), **where)
        return reply is not None

    async def _call(self, request, announced=None):
        """Waits for a process that runs the VM. The reply is None if the outcome is unknown.

        With `announced`, the history shows at every moment whether that write may be in the guest's hands.
        """
        wait_s = _POLL_S
        while True:
            self._ran_again.clear()
            where = {"host": self._run["host"], "epoch": self._run["epoch"], "t_call": time.monotonic()}
            if announced:
                self._history.record("writing", vm=self._vm, **announced, **where)
            try:
                return await guest.call(self._run_root, where["host"], self._vm, request), where
            except guest.OutcomeUnknown:
                return None, where
            except guest.NotRunning:
                if announced:
                    self._history.record("not_written", vm=self._vm)
                await sleep_unless(self._ran_again, wait_s)
                wait_s = min(2 * wait_s, _LONGEST_POLL_S)


async def _main(finishing, rates, seed, history_path, run_root, share_from):
    """A share's clients serve only the VMs that are on its machine, and cannot know which slots others wrote."""
    history, tail = History(history_path), Tail(history_path, ["run", "stop"], share_from or 0)
    in_share = share_from is not None
    writers, tasks = {}, {}
    while not finishing.is_set() or not all(_over(tasks[vm], writers[vm], in_share) for vm in tasks):
        for event in tail.read():
            if (vm := event["vm"]) in rates and vm not in writers:
                draws = random.Random(f"{seed} writes {vm} {event['host']} {event['epoch']}")
                writers[vm] = Writer(vm, rates[vm], draws, history, run_root, may_die=in_share)
                writers[vm].slots += range(SLOTS * in_share)
                tasks[vm] = asyncio.create_task(writers[vm].write_until(finishing))
            if vm in writers:
                writers[vm].on_event(event)
        await asyncio.sleep(_POLL_S)


def _over(task, writer, in_share):
    if task.done():
        task.result()
    return task.done() or (in_share and writer.stopped)


if __name__ == "__main__":
    serve(_main)
