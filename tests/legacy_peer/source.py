"""One attempt as a legacy source makes it, on a link of its own."""

import asyncio
import contextlib
import itertools
import random

from .wire import LEGACY, Connection, devices_of, kind, window

PAGES_PER_CHUNK = 64
REPEAT_S = 0.05
PING_S = 0.25


class Aborted(Exception):
    """Its argument is the destination's Abort."""


class Source:
    def __init__(self, record, cargo, markers, arm):
        self.record, self.cargo, self.markers, self.arm = record, cargo, markers, arm
        self.address = {"vm": record.name, "attempt": record.attempt.number}
        self.windows = [window(device) for device in devices_of(record.spec)]
        self.sent = [0] * len(self.windows)
        self.taken = [0] * len(self.windows)
        self.memory_chunks = 0
        self.granted = False
        self.heard = []

    async def run(self, certificates):
        """Returns once the destination runs the VM."""
        link = random.getrandbits(64)
        with contextlib.ExitStack() as undo:
            self.control = undo.enter_context(contextlib.closing(await self.open(certificates, link, 0)))
            self.channel = undo.enter_context(contextlib.closing(await self.open(certificates, link, 1)))
            undo.callback(asyncio.create_task(self.ping()).cancel)
            await self.repeat_until("accept", offer={})
            await self.precopy()
            await self.hand_over()

    async def open(self, certificates, link, channel):
        attempt = self.record.attempt
        connection = await Connection.dial(attempt.destination_address, certificates)
        assert connection.is_host(attempt.destination)
        names = {"source": self.record.owner, "destination": attempt.destination}
        connection.send(hello={**names, "link": link, "channel": channel, "versions": [LEGACY]})
        frame, _ = await connection.receive()
        assert frame.welcome.version == LEGACY, frame
        return connection

    async def ping(self):
        for stamp in itertools.count(1):
            self.control.send(ping={"stamp": stamp})
            await asyncio.sleep(PING_S)

    async def precopy(self):
        self.send_memory()
        await self.send_streams([self.cargo.markers[device] for device in range(len(self.sent))])
        for device, offset in self.markers.items():
            self.send(marker={"device": device, "offset": offset})
        await self.wait_for("legacy_ack")

    async def hand_over(self):
        await self.arm()
        self.send(turn_request={"number": 1, "budget_us": self.record.attempt.settings.pause_budget_ms * 1000})
        assert (await self.wait_for("turn")).number == 1
        finish = self.cargo.finish
        await self.send_streams(finish.stream_ends)
        finish.memory_chunks = self.memory_chunks
        self.send(finish=finish)
        assert await self.wait_for("prepared") == finish.seal
        self.granted = True
        self.channel.send(**self.address, grant=finish.seal)
        await self.repeat_until("running", grant=finish.seal)

    def send_memory(self):
        pages = sorted(self.cargo.pages)
        for start in range(0, len(pages), PAGES_PER_CHUNK):
            batch = pages[start : start + PAGES_PER_CHUNK]
            runs = [number for page in batch for number in (page, 1)]
            self.send_chunk(b"".join(self.cargo.pages[page] for page in batch), pages=runs)
            self.memory_chunks += 1

    async def send_streams(self, ends):
        for device, end in enumerate(ends):
            while (offset := self.sent[device]) < end:
                limit = min(end, self.taken[device] + self.windows[device])
                if limit > offset:
                    self.send_chunk(bytes(self.cargo.streams[device][offset:limit]), device=device, offset=offset)
                    self.sent[device] = limit
                else:
                    await self.listen()

    def send_chunk(self, payload, **where):
        self.channel.send(payload, **self.address, chunk={"bytes": len(payload), **where})

    def send(self, **fields):
        self.control.send(**self.address, **fields)

    async def repeat_until(self, answer, **fields):
        waiting = asyncio.create_task(self.wait_for(answer))
        while not waiting.done():
            self.send(**fields)
            await asyncio.wait([waiting], timeout=REPEAT_S)
        return waiting.result()

    async def wait_for(self, wanted):
        while not (found := [frame for frame in self.heard if kind(frame) == wanted]):
            await self.listen()
        return getattr(found[0], wanted)

    async def listen(self):
        frame, _ = await self.control.receive()
        self.heard.append(frame)
        for device in frame.loading.devices:
            self.taken[device.device] = device.taken
        if kind(frame) == "abort":
            raise Aborted(frame.abort)
