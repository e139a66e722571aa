"""Looks for the hosts' processes that have a real-time priority, which only a pause entitles them to."""

import asyncio
import contextlib
import os

from workload.machine import linux
from workload.machine.node import Census

_EVERY_S = 0.5


def _hurried(node, census):
    for pid in census.of(node):
        with contextlib.suppress(OSError, IndexError):
            # A process that has been killed keeps its priority until it is reaped.
            if os.sched_getscheduler(pid) & ~os.SCHED_RESET_ON_FORK != os.SCHED_OTHER and (words := _words(pid)):
                yield {"host": node.name, "pid": pid, "of": words[words.index("--vm") + 1] if "--vm" in words else None}


def _words(pid):
    return linux.read_proc(pid, "cmdline").split("\0")[:-1]


async def watch(fleet, history):
    while True:
        census = Census()
        history.record("haste", found=[each for node in fleet.with_role("host") for each in _hurried(node, census)])
        await asyncio.sleep(_EVERY_S)
