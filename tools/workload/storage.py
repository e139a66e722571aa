"""A workload's [storage]: slows the guests' storage for the actions, and counts what the hosts ask of it meanwhile."""

import contextlib
from collections.abc import AsyncIterator

from .fleet import Fleet
from .history import History
from .machine.file_server import requests_in


@contextlib.asynccontextmanager
async def slowed(fleet: Fleet, history: History) -> AsyncIterator[None]:
    """Hollow hosts have a storage of their own, of which each process gets a share by its number of hosts."""
    speed = fleet.plan.workload.storage
    if not speed.is_slow:
        yield
        return
    before = await _requests(fleet)
    if fleet.file_server:
        fleet.file_server.serve(speed.delay_ms, speed.requests_s)
    for name, orders in fleet.hollow_orders.items():
        share = len(fleet.plan.hollow_processes[name]) / len(fleet.hollow_hosts)
        orders.give(action="SET_STORAGE", storage_delay_ms=speed.delay_ms, storage_requests_s=share * speed.requests_s)
    yield
    history.record("storage", requests=await _requests(fleet) - before)


async def _requests(fleet: Fleet) -> int:
    total = requests_in(fleet.file_server.counts()) if fleet.file_server else 0
    for orders in fleet.hollow_orders.values():
        total += await orders.ask(action="COUNT_STORAGE_REQUESTS")
    return total
