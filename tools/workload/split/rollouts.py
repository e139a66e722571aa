"""A rollout on several machines. The driver takes each host and reports it; the host's own share maintains it."""

import asyncio

from .. import schema
from ..clients.api import Refused
from ..faults.effects import Surroundings
from ..messages import pb
from ..rollouts.driver import Rollouts
from ..rollouts.maintenance import Maintenance

_POLL_S = 0.2
_HEDGE_S = 0.2


class _MaintenanceElsewhere(Maintenance):
    async def prepare(self) -> None:
        hosts = await self._around.api.list("ListHosts", pb.ListHostsRequest())
        self._runs = {host.spec.name: host.run for host in hosts}

    async def maintain(self, host: str) -> bool:
        """Waits until the host's agent has started again or, if it is to fail, is missed."""
        await asyncio.sleep(self._action.maintain_s)
        while True:
            await asyncio.sleep(_POLL_S)
            now = await self._around.api.read("GetHost", pb.GetRequest(name=host), _HEDGE_S, timeout_s=2)
            if now.state != pb.Host.UP if host in self.failing else now.run != self._runs[host]:
                return host not in self.failing


class RolloutsElsewhere(Rollouts):
    maintenance = _MaintenanceElsewhere


async def maintain_own_hosts(around: Surroundings, action: schema.Rollout, number: int) -> None:
    maintenance = Maintenance(around, action, number)
    own = around.fleet.nodes | around.fleet.hollow_hosts
    left = {host.name for host in around.fleet.plan.hosts_of(action.rollout) if host.name in own}
    async with asyncio.TaskGroup() as tasks:
        while left:
            await asyncio.sleep(_POLL_S)
            request = pb.ListRolloutHostsRequest(rollout=maintenance.rollout, states=[pb.RolloutHost.READY])
            try:
                ready = await around.api.list("ListRolloutHosts", request)
            except Refused:  # It has yet to start.
                continue
            for name in left.intersection(host.name for host in ready if host.worker):
                left.remove(name)
                tasks.create_task(maintenance.maintain(name))
