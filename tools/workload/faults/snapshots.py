"""Copies of the disks that an `old_disk` fault may hit, taken ahead of time, since its victim is not yet known."""

import asyncio
import collections
import itertools
import shutil
import time

from ..machine import disk


class Snapshots:
    def __init__(self, fault, nodes, directory):
        self._fault = fault
        self._nodes = [node for node in nodes if node.disk.data]
        self._directory = directory
        # By node, oldest first: (when, where).
        self._taken = collections.defaultdict(list)
        self._claimed = set()

    async def keep(self, clock):
        await clock.until(self._fault.at_s - self._fault.age_s)
        for number in itertools.count():
            began = time.monotonic()
            for node in self._nodes:
                await self._take(node, self._directory / node.name / str(number))
            await asyncio.sleep(began + max(0.5, self._fault.age_s / 4) - time.monotonic())

    def claim(self, node):
        """The copy whose age is nearest to `age_s`, and that age. Before the first, the disk was empty."""
        if not self._taken[node]:
            return None, self._fault.age_s
        now = time.monotonic()
        when, copy = min(self._taken[node], key=lambda each: abs(now - each[0] - self._fault.age_s))
        self._claimed.add(copy)
        return copy, now - when

    async def _take(self, node, copy):
        taken, now = self._taken[node], time.monotonic()
        await asyncio.to_thread(disk.snapshot, node.disk.data, copy, taken[-1][1] if taken else None)
        taken.append((now, copy))
        while len(taken) > 1 and taken[1][0] < now - self._fault.age_s:
            _, too_old = taken.pop(0)
            if too_old not in self._claimed:
                await asyncio.to_thread(shutil.rmtree, too_old)
