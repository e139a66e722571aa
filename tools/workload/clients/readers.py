"""The workload's `api_clients`: each makes 10 get and list calls a second on its own connections, Zipf over VMs.

A call is sent when it is due, unless ten are still unanswered, and its time counts from then in any case. So a stall
shows in every call that it holds up. With `api_max_age_ms`, every other client takes answers that are up to so old.
"""

import asyncio
import gc
import itertools
import math
import os
import random
import time

from ..history import History
from ..machine.worker import Worker, serve, sleep_unless
from ..messages import pb
from ..plan import zipf_weights
from .api import Api, Refused

_CALLS_S = 10
_CLIENTS_PER_WORKER = 15
# Of one client, to one cell. With no limit, an outage leaves a process so many calls to repeat that each runs out of
# time before its answer is read, and the client never recovers (journal/a-zone-in-cells.md).
_CALLS_AT_ONCE = 10


async def start(fleet):
    plan = fleet.plan
    clients = range(plan.workload.api_clients)
    count = math.ceil(len(clients) / _CLIENTS_PER_WORKER)
    vms = [(vm.name, vm.host.name, vm.host.cell) for vm in plan.vms.values()] if count else []
    plan.random("popularity").shuffle(vms)
    settings = {
        "vms": vms,
        "seed": plan.workload.seed,
        "credentials": fleet.operator_credentials,
        "hedge_s": plan.workload.api_hedge_ms / 1000,
        "max_age_ms": plan.workload.api_max_age_ms,
        "history_path": fleet.paths.history,
    }
    # The calls that pile up for the cell that faults hit must not delay the others, so they have processes of their own.
    return [
        await Worker.start(
            __name__,
            clients=list(clients[i::count]),
            endpoints=[(cell.number, fleet.controllers_of(cell)) for cell in cells],
            **settings,
        )
        for cells in filter(None, (plan.cells[:1], plan.cells[1:]))
        for i in range(count)
    ]


def _calls(draws, vms, popularity):
    while not vms:
        yield 0, ("ListVms", pb.ListVmsRequest())
    while True:
        [(vm, host, cell)] = draws.choices(vms, cum_weights=popularity)
        yield cell, draws.choice(
            [
                ("GetVm", pb.GetRequest(name=vm)),
                ("GetVm", pb.GetRequest(name=vm)),
                ("ListVms", pb.ListVmsRequest(host=host)),
                ("ListMigrations", pb.ListMigrationsRequest(filter=pb.MigrationFilter(vm=vm))),
            ]
        )


async def _client(finishing, apis, calls, history, due, hedge_s):
    answered = {cell: [] for cell in apis}
    turns = {cell: asyncio.Semaphore(_CALLS_AT_ONCE) for cell in apis}

    async def call(cell, asked, due):
        api, (method, request) = apis[cell], asked
        try:
            async with turns[cell]:
                await (api.read(method, request, hedge_s, timeout_s=1) if hedge_s else api.call(method, request, 1))
            answered[cell].append((round(due, 3), round((time.monotonic() - due) * 1000, 2)))
        except Refused as refusal:
            history.record("trouble", what=f"an API client's {refusal}")

    async with asyncio.TaskGroup() as tasks:
        while not await sleep_unless(finishing, due - time.monotonic()):
            cell, asked = next(calls)
            if cell in apis:
                tasks.create_task(call(cell, asked, due))
            due += 1 / _CALLS_S
    for cell, api in apis.items():
        history.record(
            "api_calls",
            client="reader",
            due=[t for t, _ in answered[cell]],
            ms=[ms for _, ms in answered[cell]],
            recent=bool(api.headers),
            cell=cell,
        )


async def _main(finishing, clients, vms, seed, endpoints, credentials, history_path, hedge_s, max_age_ms):
    history = History(history_path)
    popularity = list(itertools.accumulate(zipf_weights(len(vms), 1)))
    gc.freeze()  # A collection that walked a million VMs would count as the service's delay.
    async with asyncio.TaskGroup() as tasks:
        for number in clients:
            draws = random.Random(f"{seed} api client {number}")
            age_ms = max_age_ms if number % 2 else 0
            apis = {cell: Api(each, credentials, first=number, max_age_ms=age_ms) for cell, each in endpoints}
            first_due = time.monotonic() + draws.random() / _CALLS_S
            tasks.create_task(_client(finishing, apis, _calls(draws, vms, popularity), history, first_due, hedge_s))
    os._exit(0)  # All is recorded, and a process that shuts gRPC down after an outage sometimes never ends.


if __name__ == "__main__":
    serve(_main)
