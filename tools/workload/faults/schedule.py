"""Fires each fault when it is due, records it, and undoes it."""

import asyncio
import itertools

from . import aim
from .effects import EFFECTS, Surroundings
from .points import Points
from .snapshots import Snapshots

# Its target may be gone for good.
_LONGEST_WAIT_FOR_A_TARGET_S = 30


class Faults:
    def __init__(self, fleet, tracker, api, history):
        self._fleet = fleet
        self._tracker = tracker
        self._history = history
        self.surroundings = Surroundings(fleet, tracker, api, history)
        self._ids = itertools.count(1)
        self._tasks = None
        self.points = Points(fleet.paths.test_points)

    async def inflict(self, clock, actions):
        """Returns once all are healed. `actions` is the task that ends when the actions are finished."""
        async with asyncio.TaskGroup() as self._tasks:
            for number, fault in enumerate(self._fleet.plan.workload.faults):
                if fault.at_s < self._fleet.plan.workload.limit_s:
                    self._tasks.create_task(self._repeat(number, fault, clock, actions))

    async def _repeat(self, number, fault, clock, actions):
        draws = self._fleet.plan.random("fault", number)
        nodes = aim.candidates(fault, self._fleet) if fault.kind == "old_disk" else []
        snapshots = Snapshots(fault, nodes, self._fleet.paths.snapshots / str(number))
        keeping_snapshots = self._tasks.create_task(snapshots.keep(clock))
        due = fault.at_s
        for firing in itertools.count(1):
            aiming = self._tasks.create_task(self._take_aim(fault, draws, clock, due))
            await asyncio.wait([aiming, actions], return_when=asyncio.FIRST_COMPLETED)
            # The first firing happens even after the actions are finished, unless it needs a migration to strike.
            if firing == 1 and not aim.needs_migration(fault):
                await asyncio.wait([aiming], timeout=max(0, due - clock.now()) + _LONGEST_WAIT_FOR_A_TARGET_S)
            if not aiming.done():
                aiming.cancel()
                if firing == 1:
                    self._history.record("missed", fault=number, kind=fault.kind, target=fault.target)
                break
            self._strike(fault, aiming.result(), snapshots, next(self._ids))
            if not fault.every_s or firing == fault.times or actions.done():
                break
            due = max(due + fault.every_s, clock.now())
        keeping_snapshots.cancel()

    async def _take_aim(self, fault, draws, clock, due):
        await clock.until(due)
        return await aim.Aim(fault, draws, self._fleet, self._tracker, self.points).take()

    def _strike(self, fault, shot, snapshots, name):
        effect = EFFECTS[fault.kind](fault, shot, self.surroundings, snapshots)
        effect.strike()
        fields = {"kind": fault.kind, "hosts": effect.hosts, "phase": self._phase_hit(shot), "id": name}
        if shot.held:
            shot.held.release()
        aimed = {"target": fault.target, "aimed_at": fault.phase, "vm": shot.vm, "attempt": shot.attempt}
        self._history.record("fault", t=effect.took_effect, **fields, **aimed, **effect.details)
        self._tasks.create_task(self._heal(effect, fields))

    def _phase_hit(self, shot):
        if shot.held:
            return shot.held.phase
        if not shot.attempt:
            return "any"
        self._tracker.catch_up()
        attempt = next(each for each in self._tracker.attempts_of[shot.vm] if each.label == shot.attempt)
        return attempt.phases[shot.witness]

    async def _heal(self, effect, fields):
        await asyncio.gather(effect.settle(), asyncio.sleep(effect.lasts_s))
        self._history.record("heal", **fields)
        await effect.undo()
