"""One call on a guest's socket."""

import asyncio
import json
import os


class NotRunning(Exception):
    """The call certainly had no effect."""


class OutcomeUnknown(Exception):
    pass


async def call(run_root, host, vm, request):
    """Returns what follows `ok`. Each call has its own connection, so that failing to connect proves something."""
    try:
        reader, writer = await _connect(f"{run_root}/{host}/{vm}")
    except OSError as error:
        raise NotRunning from error
    try:
        writer.write(f"{request}\n".encode())
        reply = (await reader.readline()).decode()
    except OSError as error:
        raise OutcomeUnknown from error
    finally:
        writer.close()
    if reply.startswith("ok") and reply.endswith("\n"):
        return reply[2:].strip()
    raise NotRunning if reply.startswith("error not-running") else OutcomeUnknown


async def _connect(folder):
    """Through a descriptor, since a socket's path may have only 107 bytes, and names can be long."""
    descriptor = os.open(folder, os.O_PATH)
    try:
        return await asyncio.open_unix_connection(f"/proc/self/fd/{descriptor}/guest.sock")
    finally:
        os.close(descriptor)


async def stat(run_root, host, vm, timeout_s):
    """What the VM's process on that host says of itself; None if there is none, or it does not answer."""
    try:
        async with asyncio.timeout(timeout_s):
            return json.loads(await call(run_root, host, vm, "stat"))
    except (NotRunning, OutcomeUnknown, TimeoutError):
        return None
