"""Fences many hosts, or sees the service do so."""

import asyncio

from ..clients.api import Api
from ..history import History
from ..messages import pb

_POLL_S = 0.2
_MOST_IN_A_CALL = 1000


async def fence_together(api: Api, history: History, hosts: list[str]) -> None:
    """As an operator fences whole racks."""
    for first in range(0, len(hosts), _MOST_IN_A_CALL):
        selector = pb.HostSelector(hosts=hosts[first : first + _MOST_IN_A_CALL])
        etags = {
            host.spec.name: host.etag for host in await api.list("ListHosts", pb.ListHostsRequest(selector=selector))
        }
        await api.call("FenceHosts", pb.FenceHostsRequest(selector=selector, etags=etags), timeout_s=10)
        for host in selector.hosts:
            history.record("fenced", host=host)


async def await_fences(api: Api, history: History | None, hosts: set[str]) -> None:
    """With no `history`, somebody else records them."""
    while hosts:
        await asyncio.sleep(_POLL_S)
        fenced = {host.spec.name for host in await api.list("ListHosts", pb.ListHostsRequest(states=[pb.Host.FENCED]))}
        if history:
            for host in sorted(hosts & fenced):
                history.record("fenced", host=host)
        hosts = hosts - fenced
