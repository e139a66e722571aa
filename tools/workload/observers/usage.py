"""Watches the fleet's processes: CPU while a host migrates, peak memory, and any program that ends by itself."""

import asyncio
import collections
import time

from ..machine.node import Census
from .tracker import POLL_S

_SWEEP_S = 0.5


class ProgramDied(Exception):
    pass


class Usage:
    def __init__(self, fleet, tracker, history):
        self._fleet = fleet
        self._tracker = tracker
        self._history = history
        self._peak_rss_mib = collections.defaultdict(float)
        self._cpu_s = collections.defaultdict(float)
        # For each host that is migrating, the CPU that it had used before.
        self._cpu_s_before = {}

    async def watch(self):
        swept = 0
        while True:
            self._meter(set(self._tracker.migrating_hosts()))
            if time.monotonic() > swept + _SWEEP_S:
                self._sweep()
                swept = time.monotonic()
            await asyncio.sleep(POLL_S)

    def record(self):
        self._meter(set())
        self._measure_memory()
        for name, node in self._fleet.nodes.items():
            self._history.record(
                "usage",
                node=name,
                role=node.role,
                endpoint=self._fleet.endpoint(name),
                peak_rss_mib=round(self._peak_rss_mib[name], 1),
                migrating_cpu_s=round(self._cpu_s[name], 4),
                cpu_s=round(node.cpu_s(Census()), 3),
            )

    def _meter(self, migrating):
        """Starts the meter of each host that has begun to migrate, and reads that of each that has ceased."""
        migrating = migrating & self._fleet.nodes.keys()
        begun, ceased = migrating - self._cpu_s_before.keys(), self._cpu_s_before.keys() - migrating
        if not begun and not ceased:
            return
        census = Census()
        for host in begun:
            # The news is a little late, and a destination's new process has been busy meanwhile.
            late_s = time.monotonic() - min(attempt.began[host] for attempt in self._tracker.open_on[host].values())
            self._cpu_s_before[host] = self._fleet.nodes[host].cpu_s(census, ignoring_last_s=late_s)
        for host in ceased:
            self._cpu_s[host] += max(0, self._fleet.nodes[host].cpu_s(census) - self._cpu_s_before.pop(host))

    def _measure_memory(self):
        for name, node in self._fleet.nodes.items():
            self._peak_rss_mib[name] = max(self._peak_rss_mib[name], node.rss_mib())

    def _sweep(self):
        self._measure_memory()
        census = Census()
        for node in self._fleet.nodes.values():
            node.reap_orphans(census)
            if how := node.unexpected_exit():
                last_words = node.log.read_text(errors="replace").strip().rpartition("\n")[2]
                raise ProgramDied(f"{node.name} ended by itself ({how}); {node.log} ends: {last_words}")
