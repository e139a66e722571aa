"""Clients in a process of their own, so that their load cannot delay a fault or a timestamp in the runner.

The runner sends one line of JSON settings, and closes the pipe when it is time to finish.
"""

import asyncio
import json
import sys


class Worker:
    @classmethod
    async def start(cls, module, **settings):
        worker = cls()
        worker._module = module
        worker._process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", module, stdin=asyncio.subprocess.PIPE
        )
        worker._process.stdin.write(json.dumps(settings, default=str).encode() + b"\n")
        await worker._process.stdin.drain()
        return worker

    async def finish(self):
        self._process.stdin.close()
        if await self._process.wait() != 0:
            raise RuntimeError(f"the clients in {self._module} failed; their error is above")

    def kill(self):
        if self._process.returncode is None:
            self._process.kill()


def serve(main):
    """In the worker: runs `main(finishing, **settings)`, where `finishing` is an event."""

    async def run(settings):
        finishing = asyncio.Event()

        def on_closed():
            asyncio.get_running_loop().remove_reader(sys.stdin)
            finishing.set()

        asyncio.get_running_loop().add_reader(sys.stdin, on_closed)
        await main(finishing, **settings)

    asyncio.run(run(json.loads(sys.stdin.readline())))


async def sleep_unless(event, seconds):
    """True if the event is set, as soon as it is."""
    try:
        async with asyncio.timeout(max(0, seconds)):
            await event.wait()
    except TimeoutError:
        pass
    return event.is_set()
