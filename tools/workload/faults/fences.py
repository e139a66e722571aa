"""Sees the service fence hosts."""

import asyncio

from ..clients.api import Api
from ..history import History
from ..messages import pb

_POLL_S = 0.2


async def await_fences(api: Api, history: History | None, hosts: set[str]) -> None:
    """With no `history`, somebody else records them."""
    while hosts:
        await asyncio.sleep(_POLL_S)
        fenced = {host.spec.name for host in await api.list("ListHosts", pb.ListHostsRequest(states=[pb.Host.FENCED]))}
        if history:
            for host in sorted(hosts & fenced):
                history.record("fenced", host=host)
        hosts = hosts - fenced
