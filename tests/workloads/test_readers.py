"""The clients that time the API."""

import asyncio
import itertools
import time

from workload import history
from workload.clients import readers


class StalledApi:
    headers = None

    def __init__(self):
        self.back = asyncio.Event()
        self.held = 0

    async def read(self, method, request, hedge_s, timeout_s):
        self.held += not self.back.is_set()
        await self.back.wait()


def test_an_outage_holds_few_calls_at_once_and_counts_against_all_that_were_due(tmp_path):
    async def through_an_outage():
        api, finishing = StalledApi(), asyncio.Event()

        def calls():
            for number in itertools.count():
                if number == 50:
                    api.back.set()
                    finishing.set()
                yield 0, ("GetVm", None)

        record = history.History(tmp_path / "history")
        await readers._client(finishing, {0: api}, calls(), record, due=time.monotonic() - 60, hedge_s=1)
        return api.held

    assert asyncio.run(through_an_outage()) == 10
    [calls] = history.read(tmp_path / "history")
    assert len(calls["ms"]) > 50 and min(calls["ms"]) > 50_000
