"""The API of a workload with several cells. It knows from the plan which cell has each host, rack and VM."""

import asyncio
from collections.abc import Callable, Collection, Iterable, Sequence
from pathlib import Path
from typing import Any

from .. import cells
from ..fleet import Fleet
from ..messages import pb
from .api import Api, Refused

_BY_OWN_NAME = ("GetDrain", "GetMigration", "CancelMigration", "UpdateMigration")


class CellApi(Api):
    """Its migrations and drains are named CELL:NAME."""

    def __init__(self, number: int, endpoints: list[str], credentials: Path | None, first: int) -> None:
        super().__init__(endpoints, credentials, first)
        self.number = number

    async def call(self, method: str, request: Any, timeout_s: float = 2.0) -> Any:
        if method in _BY_OWN_NAME:
            request.name = cells.unqualified(request.name)[1]
        return self.named(await super().call(method, request, timeout_s))

    def named(self, message: Any) -> Any:
        if isinstance(message, pb.ListMigrationsResponse):
            for migration in message.migrations:
                self.named(migration)
        if isinstance(message, pb.Migration):
            message.drain = cells.qualified(self.number, message.drain)
        if isinstance(message, pb.Migration | pb.Drain):
            message.name = cells.qualified(self.number, message.name)
        return message


class ZoneApi:
    """As an Api. A call goes to the cells that it names something of, or else to all, and their answers are merged."""

    def __init__(self, apis: Sequence[Api], cell_of: Callable[[str], int | None]) -> None:
        self.cells = apis
        self._cell_of = cell_of
        self.latencies_ms: list[float] = []
        for api in apis:
            api.latencies_ms = self.latencies_ms

    async def call(self, method: str, request: Any, timeout_s: float = 2.0) -> Any:
        first, *others = await asyncio.gather(
            *(api.call(method, part, timeout_s) for api, part in self._parts(method, request))
        )
        for other in others:
            first.MergeFrom(other)
        return first

    async def read(self, method: str, request: Any, hedge_s: float, timeout_s: float) -> Any:
        [(api, part)] = self._parts(method, request)
        return await api.read(method, part, hedge_s, timeout_s)

    async def first_vm(self, states: list[int], except_for: Collection[str]) -> Any:
        found = await asyncio.gather(*(api.first_vm(states, except_for) for api in self.cells))
        return next(filter(None, found), None)

    async def close(self) -> None:
        for api in self.cells:
            await api.close()

    def _parts(self, method: str, request: Any) -> list[tuple[Api, Any]]:
        if method in _BY_OWN_NAME:
            return [(self.cells[cells.unqualified(request.name)[0]], request)]
        if method in ("GetVm", "GetHost", "FenceHost", "StartMigration"):
            return [
                (self.cells[self._cell_of(request.vm if method == "StartMigration" else request.name) or 0], request)
            ]
        parts = [(api, type(request).FromString(request.SerializeToString())) for api in self.cells]
        if not any(_lists_of_names(request)):
            return parts
        for number, (_, part) in enumerate(parts):
            for items in _lists_of_names(part):
                own = [each for each in items if self._cell_of(getattr(each, "name", each)) == number]
                del items[:]
                items.extend(own)
        return [(api, part) for api, part in parts if any(_lists_of_names(part))]

    async def list(self, method: str, request: Any) -> Any:
        """A rollout may be in only some of the cells."""
        calls = (api.list(method, part) for api, part in self._parts(method, request))
        answers = await asyncio.gather(*calls, return_exceptions=True)
        found = [each for each in answers if not (isinstance(each, Refused) and each.code == "NOT_FOUND")]
        items = []
        for answer in found or answers:
            if isinstance(answer, BaseException):
                raise answer
            items += answer
        return items


def _lists_of_names(request: Any) -> Iterable[Any]:
    holder = getattr(request, "selector", request)
    return [getattr(holder, field) for field in ("hosts", "racks") if hasattr(holder, field)]


def connect(fleet: Fleet, first: int = 0) -> Any:
    """An Api, or what serves as one."""
    plan, credentials = fleet.plan, fleet.operator_credentials
    if len(plan.cells) == 1:
        return Api(fleet.controller_endpoints, credentials, first)
    apis = [CellApi(cell.number, fleet.controllers_of(cell), credentials, first) for cell in plan.cells]
    return ZoneApi(apis, plan.cell_of)
