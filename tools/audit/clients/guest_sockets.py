"""Reaches the guests' sockets. It looks for them on every host, so that a stale copy would be asked too."""

import asyncio
import contextlib
import json
import os
from pathlib import Path


def hosts_with(run_root, vm):
    return [host for host in os.listdir(run_root) if os.access(f"{run_root}/{host}/{vm}/guest.sock", os.F_OK)]


async def states(run_root, vm, timeout_s):
    """What each process of the VM says of itself, by host."""
    replies = {host: await ask(run_root, host, vm, "stat", timeout_s) for host in hosts_with(run_root, vm)}
    return {host: json.loads(answer) for host, (outcome, answer) in replies.items() if outcome == "ok"}


async def vms_on(run_root, host):
    """Those that have a process there, whether or not it answers."""
    found = []
    for socket in Path(run_root, host).glob("*/guest.sock"):
        with contextlib.suppress(OSError):
            _, writer = await asyncio.open_unix_connection(socket)
            writer.close()
            found.append(socket.parent.name)
    return found


async def ask(run_root, host, vm, line, timeout_s):
    """The outcome (`ok`, `refused` or `unknown`), and what followed an `ok`."""
    try:
        reader, writer = await asyncio.open_unix_connection(f"{run_root}/{host}/{vm}/guest.sock")
    except OSError:
        return "refused", None
    try:
        writer.write(f"{line}\n".encode())
        reply = (await asyncio.wait_for(reader.readline(), timeout_s)).decode()
    except (OSError, TimeoutError):
        return "unknown", None
    finally:
        writer.close()
    if reply.startswith("ok") and reply.endswith("\n"):
        return "ok", reply[2:].strip()
    return "refused" if reply.startswith("error not-running") else "unknown", None
