"""Samples what the control plane costs: each process's CPU, and the store's writes."""

import asyncio

from . import store_metrics
from ..machine.node import Census

_EVERY_S = 5
_COUNTERS = {"puts": b"etcd_debugging_mvcc_put_total ", "commits": b"etcd_server_proposals_applied_total "}


async def sample(fleet, history):
    """Only with hollow hosts: elsewhere it is too small to matter, and asking could disturb a pause."""
    while fleet.plan.hollow_processes:
        census = Census()
        for node in fleet.nodes.values():
            if node.role != "host":
                history.record("load", node=node.name, role=node.role, cpu_s=round(node.cpu_s(census), 2))
        for node in fleet.with_role("store"):
            lines = await asyncio.to_thread(store_metrics.page, fleet, node.name)
            counts = {
                name: float(line.split()[1])
                for name, key in _COUNTERS.items()
                for line in lines
                if line.startswith(key)
            }
            if len(counts) == len(_COUNTERS):
                history.record("store_writes", node=node.name, **counts)
        await asyncio.sleep(_EVERY_S)
