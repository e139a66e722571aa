"""An operator who takes the store's disks away, puts old ones back, restores a backup, or starts again with none."""

import asyncio
import contextlib
import itertools
import time

from workload import CannotRun
from workload.machine import disk, linux

# Between a copy and its use, VMs move and are created. The same time then passes before the next copy.
_WORK_BETWEEN_S = (3, 8)
# Nobody stops a store, replaces its disks and has it serve again any sooner.
_SWAP_S = 2


class StoreMistakes:
    def __init__(self, fleet, api, history):
        self._fleet = fleet
        self._api = api
        self._history = history
        self._members = fleet.with_role("store")
        self._draws = fleet.plan.random("store mistakes")
        self._serials = itertools.count(1)

    async def make_for(self, seconds):
        """Each kind in turn, and each at least once."""
        end = time.monotonic() + seconds
        kinds = self._draws.sample([self._unmount, self._roll_back, self._restore, self._create_again], 4)
        for number, make in enumerate(itertools.cycle(kinds)):
            if number >= len(kinds) and time.monotonic() > end:
                return
            await make()
            await self._let_work_go_on()

    async def _unmount(self):
        """The controllers find an empty store, until the right disks are back. No record is lost."""
        async with self._stopped("store_unmounted"):
            copies = await self._copy_disks()
            await self._empty_disks()
            self._start()
            await self._let_work_go_on()
            await self._stop()
            await self._put_back(copies)

    async def _roll_back(self):
        """Nobody tells the service."""
        copies = await self._copy_disks()
        await self._let_work_go_on()
        async with self._stopped("store_rolled_back"):
            await self._put_back(copies)

    async def _restore(self):
        backup = self._new_path()
        await self._run_on_store("backup", backup)
        await self._let_work_go_on()
        async with self._stopped("store_restored"):
            await self._empty_disks()
            self._start()
            await self._run_on_store("restore", backup)

    async def _create_again(self):
        """There is no backup, so every VM must be adopted."""
        async with self._stopped("store_created_again"):
            await self._empty_disks()
            self._start()
            await self._fleet.create_cluster(self._api)

    @contextlib.asynccontextmanager
    async def _stopped(self, kind):
        fields = {"kind": kind, "hosts": [member.name for member in self._members], "id": f"m{next(self._serials)}"}
        self._history.record("fault", **fields)
        await self._stop()
        yield
        self._start()
        self._history.record("heal", **fields)

    async def _stop(self):
        for member in self._members:
            member.kill(member.freeze())
        await asyncio.gather(asyncio.sleep(_SWAP_S), *(member.all_gone() for member in self._members))

    def _start(self):
        for member in self._members:
            member.start()

    async def _copy_disks(self):
        copies = [self._new_path() for _ in self._members]
        for member, copy in zip(self._members, copies):
            await asyncio.to_thread(disk.snapshot, member.disk.data, copy)
        return copies

    async def _put_back(self, copies):
        for member, copy in zip(self._members, copies):
            await asyncio.to_thread(member.disk.replace_contents, copy)

    async def _empty_disks(self):
        await self._put_back([None] * len(self._members))
        await asyncio.to_thread(self._members[0].run_once, "--create", "--store-only")

    async def _run_on_store(self, verb, backup):
        """Tries until the store serves; the run's own limit bounds that."""
        store = ",".join(self._fleet.endpoint(member.name) for member in self._members)
        flags = ["--store", store, "--store-certs", self._fleet.credentials("store-client", "workload")]
        while True:
            try:
                return await asyncio.to_thread(
                    linux.run_tool, self._fleet.paths.programs / "baton", "cluster", verb, backup, *flags
                )
            except CannotRun as error:
                print(f"Trying again: {error}")
                await asyncio.sleep(1)

    def _new_path(self):
        self._fleet.paths.snapshots.mkdir(exist_ok=True)
        return self._fleet.paths.snapshots / f"store-{next(self._serials)}"

    async def _let_work_go_on(self):
        await asyncio.sleep(self._draws.uniform(*_WORK_BETWEEN_S))
