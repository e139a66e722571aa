"""Records how many bytes each host has sent, by the kernel's count for its link."""

import asyncio
from pathlib import Path

_EVERY_S = 0.25
# Among the figures of one interface in /proc/net/dev.
_SENT_BYTES_COLUMN = 8


def _sent_bytes(network, host):
    with network.entered(host):
        table = Path("/proc/thread-self/net/dev").read_text()
    return int(table.partition("eth0:")[2].split()[_SENT_BYTES_COLUMN])


async def watch(fleet, history):
    while True:
        history.record("wire", sent_bytes={host: _sent_bytes(fleet.network, host) for host in fleet.plan.hosts})
        await asyncio.sleep(_EVERY_S)
