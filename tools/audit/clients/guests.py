"""Reaches the guests' sockets. It looks for them on every host, so that a stale copy would be asked too."""

import asyncio
from pathlib import Path


def hosts_with(run_root, vm):
    return [host.name for host in Path(run_root).iterdir() if (host / vm / "guest.sock").exists()]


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
