"""The time that a workload's at_s and limit_s count: seconds since all VMs ran."""

import asyncio
import time


class Clock:
    def __init__(self):
        self.zero = time.monotonic()

    def now(self):
        return time.monotonic() - self.zero

    async def until(self, at_s):
        await asyncio.sleep(max(0, at_s - self.now()))
