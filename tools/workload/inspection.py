"""Questions that the runner puts to the VMs' own processes: how big they are, and what bytes they hold."""

import asyncio
import contextlib
import os

from .clients import guest


async def survey(tracker, paths, history, hosts):
    """Records the size of every VM on those hosts. One that a fault keeps from answering is left out."""
    tracker.catch_up()
    hosts = set(hosts)
    turns = asyncio.Semaphore(256)

    async def ask(vm, host):
        async with turns:
            if stat := await guest.stat(paths.run, host, vm, timeout_s=1):
                history.record("size", vm=vm, host=host, nonzero_bytes=stat["nonzero_bytes"])

    await asyncio.gather(*(ask(vm, host) for vm, host in tracker.host_of.items() if host in hosts))


async def audit(tracker, paths, history):
    """Has every running VM hash its bytes afresh. The reference's digests are added once the fleet has stopped."""
    tracker.catch_up()
    turns = asyncio.Semaphore(os.cpu_count())

    async def ask(vm, host):
        async with turns:
            with contextlib.suppress(guest.NotRunning, guest.OutcomeUnknown):
                step, sequence, digest = (await guest.call(paths.run, host, vm, "audit")).split()
                history.record("audit", vm=vm, host=host, digest=digest, step=int(step), sequence=int(sequence))

    await asyncio.gather(*(ask(vm, tracker.host_of[vm]) for vm in tracker.running))
