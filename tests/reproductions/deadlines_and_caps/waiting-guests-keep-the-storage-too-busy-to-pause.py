"""No fault. A plain drain of 16 idle real guests, on a sound storage that serves 200 requests a second, each in 1 ms. The drain needs about 1,500
requests, or 8 s. But while a guest waits for its pause, both hosts read its claim and the destination writes a timing file, every second. Those
calls fill the server, so no timed claim fits a pause, so the guests go on waiting, until their deadlines. Those that do pause
overrun the budget. With --control the drain moves one at a
time, on the same storage. It needs libfuse3-dev."""

import collections
import sys
import time

from rig.cluster import finish
from rig.slow_storage import REAL, SlowStorage

TIMED = True
# Its emulated guests must have booted in 15 s, or it is the cores that they wait for.
ALONE = True
GUESTS = 16


def main():
    with SlowStorage(3, real=True) as c:
        c.run("vm", "create", "vm", "--count", GUESTS, "--on", "host-0", *REAL, timeout=120)
        time.sleep(15)
        c.serve(delay_ms=1, per_second=200)
        before = c.counts()
        took, _, moves = c.drain("host-0", *(("--parallel", 1) if "--control" in sys.argv else ()), limit_s=45)
        states = collections.Counter(move["state"] for move in moves)
        print(f"after {took:.0f} s: {dict(states)}; the storage served {c.since(before)[0]} requests")
        pauses = sorted(int(move["tally"]["pause_us"]) // 1000 for move in moves if move["state"] == "COMPLETED")
        print("pauses, in ms:", pauses)
        print(*[move["waiting_for"] for move in moves if move["state"] == "RUNNING"][:1])
        c.serve()
        return len(pauses) < GUESTS or sum(pause > 300 for pause in pauses) >= 2


finish(main)
