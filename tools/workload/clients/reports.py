"""Watches every migration, and writes `report` at the first sight of its end."""

import asyncio
import collections
import contextlib
import threading
import time

import grpc

from ..messages import pb, reason_name

_ENDS = {pb.Migration.COMPLETED: "completed", pb.Migration.RELOCATED: "relocated", pb.Migration.FAILED: "failed"}
_METHODS = pb.Migration.DESCRIPTOR.fields_by_name["method"].enum_type
# A controller that lost its power never closes the stream, so each watch is begun afresh this often.
_WATCH_S = 30
_POLL_S = 1
# A migration may be stored a little after a newer one.
_POLLS_OF_OVERLAP = 3


class Reports:
    def __init__(self, api, history, find_leftovers):
        self._api = api
        self._history = history
        self._find_leftovers = find_leftovers
        self._ended = {}
        # By name: when an unfinished migration was first seen to have left the queue.
        self._seen_started = {}
        self._inspections = 0
        self._tasks = None
        # By name, as last seen.
        self.unfinished = {}

    @property
    def settled(self):
        return not self.unfinished and not self._inspections

    async def watch(self):
        """On every controller at once, so that a fault of one delays no report."""
        async with asyncio.TaskGroup() as self._tasks:
            for api in self._api.cells:
                for controller in api.controllers:
                    self._tasks.create_task(self._watch(api, controller))

    async def poll(self) -> None:
        """In place of `watch`, where there are too many migrations to be sent them all each time that a watch begins.
        Reports come up to about a second late. Names sort by age, so a list need only begin at the oldest migration
        that was lately unfinished."""
        async with asyncio.TaskGroup() as self._tasks:
            for api in self._api.cells:
                self._tasks.create_task(self._poll(api))

    async def _poll(self, api) -> None:
        unfinished = pb.MigrationFilter(states=set(pb.Migration.State.values()) - _ENDS.keys())
        starts = collections.deque([""], maxlen=_POLLS_OF_OVERLAP)
        while True:
            await asyncio.sleep(_POLL_S)
            request = pb.ListMigrationsRequest(filter=unfinished, page=pb.Page(size=1))
            oldest = (await api.call("ListMigrations", request)).migrations
            request = pb.ListMigrationsRequest(filter={"states": list(_ENDS)}, page=pb.Page(token=min(starts)))
            for migration in await api.list("ListMigrations", request):
                self.on_migration(migration)
            # A page begins after its token, which has no cell's name.
            starts.extend(each.name.rpartition(":")[2][:-1] for each in oldest)

    async def refresh(self):
        """Afterwards, no migration that existed before is unknown."""
        for migration in await self._api.list("ListMigrations", pb.ListMigrationsRequest()):
            self.on_migration(migration)

    def on_migration(self, migration, seen=None):
        seen = seen or time.monotonic()
        if migration.state not in _ENDS:
            known = self.unfinished.get(migration.name, migration)
            if migration.name not in self._ended and migration.state >= known.state:
                self.unfinished[migration.name] = migration
                if migration.started_at:
                    self._seen_started.setdefault(migration.name, seen)
        elif migration.name not in self._ended:
            self._ended[migration.name] = migration.state
            self.unfinished.pop(migration.name, None)
            self._inspections += 1
            self._tasks.create_task(self._report(migration, seen))
        elif self._ended[migration.name] != migration.state:
            self._history.record("trouble", what=f"{migration.name} was reported with two outcomes")

    async def _watch(self, api, controller):
        """A thread notes when each report comes, since injecting faults can keep the event loop seconds behind."""
        loop = asyncio.get_running_loop()
        arrivals = asyncio.Queue()

        def follow(call):
            with contextlib.suppress(grpc.RpcError):
                for migration in call:
                    loop.call_soon_threadsafe(arrivals.put_nowait, (api.named(migration), time.monotonic()))
            loop.call_soon_threadsafe(arrivals.put_nowait, None)

        while True:
            call = controller.watch_migrations(pb.MigrationFilter(), timeout=_WATCH_S)
            thread = threading.Thread(target=follow, args=[call])
            thread.start()
            try:
                while arrival := await arrivals.get():
                    self.on_migration(*arrival)
            finally:
                call.cancel()
                thread.join()
            await asyncio.sleep(0.05)

    async def _report(self, migration, seen):
        failed = migration.state == pb.Migration.FAILED
        # A controller's wall clock may be wrong, so only the difference of two of its times is used. One that ends in
        # the queue never leaves it, and is timed from its creation.
        took_s = (migration.finished_at - (migration.started_at or migration.created_at)) / 1000
        started = min(seen - took_s, self._seen_started.pop(migration.name, seen))
        self._history.record(
            "report",
            t=seen,
            vm=migration.vm,
            migration=migration.name,
            state=_ENDS[migration.state],
            reason=reason_name(migration.failure) if failed else None,
            source=migration.source,
            destination=migration.destination,
            leftovers=await self._find_leftovers(migration) if failed else [],
            detail=migration.failure.detail,
            drain=migration.drain,
            method=_METHODS.values_by_number[migration.method].name.removeprefix("METHOD_").lower(),
            t_started=started,
            attempts=migration.attempts,
            sent_bytes=migration.tally.sent_bytes,
            stale_acks=migration.tally.stale_acks,
        )
        self._inspections -= 1
