"""What a share does from time 0 on, besides running its nodes: their faults and maintenance, and reading their logs."""

import asyncio
import time

from .. import schema
from ..clients import zone
from ..faults.effects import Surroundings
from ..fleet import Fleet
from ..history import History
from ..observers import control_load
from ..observers.logs import Logs
from ..observers.tracker import Tracker
from . import time_zero
from .faults import FaultsOfShare
from .rollouts import maintain_own_hosts

_POLL_S = 0.5


async def play(fleet: Fleet, tracker: Tracker, history: History, share: int) -> None:
    """Until it is cancelled."""
    began, workload = time.monotonic(), fleet.plan.workload
    api = zone.connect(fleet, first=share)
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(control_load.sample(fleet, history))
            clock = await time_zero.learn(api, fleet.plan)
            tasks.create_task(Logs(fleet, history).follow())
            tasks.create_task(FaultsOfShare(fleet, tracker, api, history).inflict_own(clock, began - clock.zero))
            for number, action in enumerate(workload.actions):
                if isinstance(action, schema.Rollout):
                    tasks.create_task(maintain_own_hosts(Surroundings(fleet, tracker, api, history), action, number))
            if workload.fence_after_s:
                tasks.create_task(_forbid_cuts(fleet, history))
    finally:
        await api.close()


async def _forbid_cuts(fleet: Fleet, history: History) -> None:
    """A hollow host has no beat, and so must never be cut."""
    while not (hosts := [host for host in fleet.panel.cuts_asked_for() if not fleet.panel.is_off(host)]):
        await asyncio.sleep(_POLL_S)
    history.record("trouble", what=f"the service tried to cut the power of {hosts[0]}")
