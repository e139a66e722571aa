"""Gives each host a power device, carries out the service's cuts, and turns a host on again once its faults are over."""

import asyncio

from .. import schema
from ..machine.network import CORE_ADDRESS, Fabric
from ..messages import pb, power_pb
from .aim import Shot
from .effects import Crash, Surroundings
from .fences import await_fences

_POLL_S = 0.01
_HOSTS_PER_CALL = 500


class Switches:
    def __init__(self, surroundings: Surroundings) -> None:
        self._around = surroundings
        self._fleet = surroundings.fleet
        self._panel = surroundings.fleet.panel

    async def install(self) -> None:
        """The service checks the devices in the background."""
        api, network = self._around.api, self._fleet.network
        policy = {"wait_ms": round(self._fleet.plan.workload.fence_after_s * 1000)}
        await api.call("SetFencing", power_pb.SetFencingRequest(policy=policy))
        hosts = []
        for name, host in self._fleet.plan.hosts.items():
            if host.group.hollow:
                device = self._panel.outlet(name)
            else:
                address = CORE_ADDRESS if isinstance(network, Fabric) else network.address(name)
                device = self._panel.start_bmc(name, address)
            hosts.append({"name": name, "methods": [{"devices": [device]}]})
        for start in range(0, len(hosts), _HOSTS_PER_CALL):
            request = power_pb.SetPowerDevicesRequest(hosts=hosts[start : start + _HOSTS_PER_CALL])
            await api.call("SetPowerDevices", request, timeout_s=30)

    async def unchecked(self) -> str:
        """In words. Empty once every device has passed its check."""
        for api in self._around.api.cells:
            fencing = await api.call("GetFencing", pb.GetRequest())
            if count := fencing.hosts_unchecked + fencing.hosts_failing_check:
                why = "".join(f"; {each.host}: {each.why}" for each in fencing.failing_check[:1])
                return f"{count} power devices to pass their checks{why}"
        return ""

    async def serve(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                for host in self._panel.cuts_asked_for():
                    if not self._panel.is_off(host):
                        tasks.create_task(self._turn_on_later(host, await self._cut(host)))
                    self._panel.set_off(host)
                await asyncio.sleep(_POLL_S)

    async def _cut(self, host: str) -> Crash:
        """It is no fault, and so excuses nothing but the loss of the host's copies."""
        shot = Shot(nodes=[self._fleet.host(host)])
        crash = Crash(schema.parse(schema.Fault, {"kind": "crash"}), shot, self._around, snapshots=None)
        crash.strike()
        self._around.history.record("power_cut", t=crash.took_effect, host=host)
        await crash.settle()
        return crash

    async def _turn_on_later(self, host: str, crash: Crash) -> None:
        await await_fences(self._around.api, self._around.history, {host})
        while self._fleet.host(host).faults.total() > 1:
            await asyncio.sleep(10 * _POLL_S)
        self._panel.set_on(host)
        await crash.undo()
