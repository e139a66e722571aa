"""What each kind of fault does. Faults may overlap: a node runs again only when none holds it any more."""

import asyncio
import collections
import shutil
import time
from dataclasses import dataclass, field

from .. import schema
from ..clients.api import Api
from ..fleet import Fleet
from ..history import History
from ..messages import pb
from ..observers.tracker import Tracker
from . import replacements
from .fences import await_fences, fence_together

_FENCES_AT_ONCE = 16


@dataclass
class Surroundings:
    """What the effects of one run share."""

    fleet: Fleet
    tracker: Tracker
    api: Api
    history: History
    # By node: held while its disk is being worked on.
    disk_locks: dict = field(default_factory=lambda: collections.defaultdict(asyncio.Lock))


class Effect:
    """One firing of one fault: `strike`, then `settle`, and after `lasts_s`, `undo`."""

    def __init__(self, fault, shot, surroundings, snapshots):
        self._fault = fault
        self._shot = shot
        self._around = surroundings
        self._snapshots = snapshots
        self.lasts_s = fault.for_s
        # What the history says of it.
        self.hosts = [node.name for node in shot.nodes]
        self.details = {}
        self.took_effect = None

    def strike(self):
        """Quick, since an agent may be waiting."""
        for node in self._shot.nodes:
            node.faults[self._fault.kind] += 1
        self._strike()
        self.took_effect = self.took_effect or time.monotonic()

    async def settle(self):
        """The slow part, if any, which happens while the fault lasts."""

    async def undo(self):
        for node in self._shot.nodes:
            node.faults[self._fault.kind] -= 1
            if not any(node.faults[kind] for kind in schema.STOPPAGES):
                node.start()
        if self._fault.kind in schema.DEATHS and self._fault.target in schema.STORE_TARGETS:
            await replacements.replace_if_needed(self._around.fleet, "store")


class Kill(Effect):
    def _strike(self):
        for node in self._shot.nodes:
            if node.role == "host":
                node.kill_program()
                self._around.tracker.agent_lost(node.name)
            else:
                node.kill(node.freeze())  # A store member is etcd and its supervisor.

    async def settle(self):
        for node in self._shot.nodes:
            await (node.program_gone() if node.role == "host" else node.all_gone())
            self._around.tracker.agent_lost(node.name)


class Pause(Effect):
    def _strike(self):
        for node in self._shot.nodes:
            node.freeze()

    async def undo(self):
        for node in self._shot.nodes:
            if node.faults["pause"] == 1:
                node.thaw()
        await super().undo()


class HangDevice(Effect):
    def _strike(self):
        self._shot.nodes[0].hang(self._shot.pid)

    async def undo(self):
        self._shot.nodes[0].wake(self._shot.pid)
        await super().undo()


class KillGuestProcess(Effect):
    def _strike(self):
        [node] = self._shot.nodes
        self.lasts_s = 0
        with node.killing(self._shot.pid):
            self.took_effect = time.monotonic()
            self._around.tracker.copy_lost(self._shot.vm, node.name)


class Crash(Effect):
    def _strike(self):
        frozen = [(node, node.freeze()) for node in self._shot.nodes]
        for node in self._shot.nodes:
            self._strike_disk(node)
        # Nothing of theirs will run again, and nobody else can have noticed yet.
        self.took_effect = time.monotonic()
        for node, processes in frozen:
            node.kill(processes)

    async def settle(self):
        for node in self._shot.nodes:
            await node.all_gone()
            self._around.tracker.host_lost(node.name)
            if node.run_dir:
                shutil.rmtree(node.run_dir)
                node.run_dir.mkdir(mode=0o700)
            await self._settle_disk(node)

    def _strike_disk(self, node):
        """While the node is frozen."""

    async def _settle_disk(self, node):
        """Once its processes are gone."""


class PowerLoss(Crash):
    def _strike_disk(self, node):
        # A disk that the runner itself is putting back holds nothing unsynced of its node's.
        if not self._around.disk_locks[node].locked():
            node.disk.cut_power()

    async def _settle_disk(self, node):
        async with self._around.disk_locks[node]:
            await asyncio.to_thread(node.disk.restore_power)


class EmptyDisk(Crash):
    def _contents(self, node):
        """A directory that holds what its disk comes back with."""

    async def _settle_disk(self, node):
        async with self._around.disk_locks[node]:
            await asyncio.to_thread(node.disk.restore_power)
            await asyncio.to_thread(node.disk.replace_contents, self._contents(node))


class OldDisk(EmptyDisk):
    def _strike(self):
        self._copies = {node: self._snapshots.claim(node) for node in self._shot.nodes}
        self.details["age_s"] = max(age_s for _, age_s in self._copies.values())
        super()._strike()

    def _contents(self, node):
        return self._copies[node][0]


class Destroy(EmptyDisk):
    def _strike(self) -> None:
        super()._strike()
        self._unfenced = [node.name for node in self._shot.nodes if node.role == "host"]
        if self._unfenced and self._around.fleet.plan.workload.fence_after_s:
            self.lasts_s = 0

    async def settle(self) -> None:
        await super().settle()
        if self._around.fleet.plan.workload.fence_after_s:
            for name in self._unfenced:
                self._around.fleet.panel.set_off(name)
            await await_fences(self._around.api, self._around.history, set(self._unfenced))
            self._unfenced = []

    async def undo(self):
        """Its nodes stay held, and so start again only if they are replaced."""
        if self._around.fleet.plan.workload.fence_together:
            await fence_together(self._around.api, self._around.history, self._unfenced)
        else:
            calling = asyncio.Semaphore(_FENCES_AT_ONCE)
            await asyncio.gather(*(self._fence(name, calling) for name in self._unfenced))
        for node in self._shot.nodes:
            if node.role != "host":
                node.written_off = True
                await replacements.replace_if_needed(self._around.fleet, node.role)

    async def _fence(self, name, calling):
        async with calling:
            host = await self._around.api.call("GetHost", pb.GetRequest(name=name))
            request = pb.FenceHostRequest(name=name, run=host.run, etag=host.etag)
            await self._around.api.call("FenceHost", request, timeout_s=10)
        self._around.history.record("fenced", host=name)

    async def _settle_disk(self, node):
        if node.role != "host":
            await super()._settle_disk(node)


class LinkFault(Effect):
    def _strike(self):
        self._undoings = [self._break(self._around.fleet.network_of(node), node) for node in self._shot.nodes]

    async def undo(self):
        for undoing in self._undoings:
            undoing()
        await super().undo()


class CutOff(LinkFault):
    def _break(self, network, node):
        return network.drop(node.name, towards=None, coming_from=None)


class SlowLink(LinkFault):
    def _break(self, network, node):
        return network.slow(node.name, self._fault.mbit)


class CutPeer(LinkFault):
    """The peers of a controller or a store member are the others of its kind."""

    def _break(self, network, node):
        if node.role == "host":
            self.hosts = [self._shot.source, self._shot.destination]
            name, peers = self._shot.source, [self._shot.destination]
        else:
            name, peers = node.name, [
                peer.name for peer in self._around.fleet.control_plane(node.role) if peer is not node
            ]
        return network.drop(name, towards=peers if self._fault.kind == "cut_peer" else (), coming_from=peers)


class Corrupt(Effect):
    def _strike(self):
        self.hosts = [self._shot.source, self._shot.destination]
        self.lasts_s = 0
        self._shot.held.release("corrupt")


class ClockStep(Effect):
    def _strike(self):
        self.details["step_s"] = self._fault.step_s
        for node in self._shot.nodes:
            node.clock.step(self._fault.step_s)

    async def undo(self):
        for node in self._shot.nodes:
            node.clock.step(-self._fault.step_s)
        await super().undo()


EFFECTS = {
    "kill": Kill,
    **dict.fromkeys(schema.GUEST_KILLS, KillGuestProcess),
    "crash": Crash,
    "power_loss": PowerLoss,
    "pause": Pause,
    "cut_off": CutOff,
    "cut_peer": CutPeer,
    "cut_replies": CutPeer,
    "slow_link": SlowLink,
    "old_disk": OldDisk,
    "empty_disk": EmptyDisk,
    "destroy": Destroy,
    "hang_device": HangDevice,
    "corrupt": Corrupt,
    "clock_step": ClockStep,
}
