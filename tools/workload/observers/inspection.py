"""Questions that the runner puts to the VMs' own processes: how big they are, and what bytes they hold."""

import asyncio
import contextlib
import os

from ..clients import guest

_SIZES_AT_ONCE = 256


class Inspector:
    def __init__(self, run_root, tracker, history):
        self._run_root = run_root
        self._tracker = tracker
        self._history = history

    async def record_sizes(self, hosts):
        """Of every VM on those hosts. One that a fault keeps from answering is left out."""
        self._tracker.catch_up()
        hosts = set(hosts)
        vms = [vm for vm, host in self._tracker.host_of.items() if host in hosts]
        await self._ask_each(vms, self._record_size, _SIZES_AT_ONCE)

    async def audit(self):
        """Has every running VM hash its bytes afresh. The reference's digests are added once the fleet has stopped."""
        self._tracker.catch_up()
        await self._ask_each(self._tracker.running, self._audit, os.cpu_count())

    async def _ask_each(self, vms, ask, at_once):
        turns = asyncio.Semaphore(at_once)

        async def in_turn(vm, host):
            async with turns:
                await ask(vm, host)

        await asyncio.gather(*(in_turn(vm, self._tracker.host_of[vm]) for vm in vms))

    async def _record_size(self, vm, host):
        if stat := await guest.stat(self._run_root, host, vm, timeout_s=1):
            self._history.record("size", vm=vm, host=host, nonzero_bytes=stat["nonzero_bytes"])

    async def _audit(self, vm, host):
        with contextlib.suppress(guest.NotRunning, guest.OutcomeUnknown):
            step, sequence, digest = (await guest.call(self._run_root, host, vm, "audit")).split()
            self._history.record("audit", vm=vm, host=host, digest=digest, step=int(step), sequence=int(sequence))
