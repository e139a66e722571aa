"""A workload's [storage]: slows the guests' storage for the actions, and counts what the hosts ask of it meanwhile."""

import collections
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
    for server in fleet.file_servers.values():
        server.serve(speed.delay_ms, speed.requests_s)
    in_cell = collections.Counter(map(fleet.plan.cell_of, fleet.hollow_hosts))
    for name, orders in fleet.hollow_orders.items():
        share = len(fleet.plan.hollow_processes[name]) / in_cell[fleet.plan.cell_of(name)]
        orders.give(action="SET_STORAGE", storage_delay_ms=speed.delay_ms, storage_requests_s=share * speed.requests_s)
    yield
    history.record("storage", requests=await _requests(fleet) - before)


async def _requests(fleet: Fleet) -> int:
    total = sum(requests_in(server.counts()) for server in fleet.file_servers.values())
    for orders in fleet.hollow_orders.values():
        total += await orders.ask(action="COUNT_STORAGE_REQUESTS")
    return total
