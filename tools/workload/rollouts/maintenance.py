"""What a rollout's worker does to a host: it checks that the host is empty, crashes it, and starts it again."""

import asyncio

from .. import schema
from ..faults.aim import Shot
from ..faults.effects import Crash, Surroundings
from ..machine import linux
from ..machine.node import Census


class Maintenance:
    """It is no fault, and so excuses nothing."""

    def __init__(self, surroundings: Surroundings, action: schema.Rollout, number: int) -> None:
        self._around = surroundings
        self._action = action
        self.rollout = f"rollout-{number}"
        plan = surroundings.fleet.plan
        hosts = [host.name for host in plan.hosts_of(action.rollout)]
        self.failing = set(plan.random("action", number).sample(hosts, round(action.fail_share * len(hosts))))

    async def prepare(self) -> None:
        """Before the rollout starts."""

    async def maintain(self, host: str) -> bool:
        """False if it has failed, and stays down."""
        history = self._around.history
        history.record("maintain", rollout=self.rollout, host=host, vm_processes=self._vm_processes(host))
        shot = Shot(nodes=[self._around.fleet.host(host)])
        crash = Crash(schema.parse(schema.Fault, {"kind": "crash"}), shot, self._around, snapshots=None)
        crash.strike()
        await asyncio.gather(crash.settle(), asyncio.sleep(self._action.maintain_s))
        if done := host not in self.failing:
            await crash.undo()
        history.record("maintained", rollout=self.rollout, host=host, state="done" if done else "failed")
        return done

    def _vm_processes(self, host: str) -> int:
        node = self._around.fleet.nodes.get(host)
        return sum("\0--vm\0" in linux.read_proc(pid, "cmdline") for pid in Census().of(node)) if node else 0
