"""One idle real guest, with no disk, moves to and fro with default settings. The shared storage is sound and steady, and takes 14 ms for each
request. The manual says that a claim is timed beforehand, and that the guest is not paused while it would not fit. But the pause also waits for
a read of the newest claim, which nobody has timed, so it overruns 300 ms and the migration is reported complete. A refusal would pass.
With --control the storage takes 2 ms. It needs libfuse3-dev."""

import sys
import time

from rig.cluster import finish, wait
from rig.slow_storage import REAL, SlowStorage

TIMED = True


def main():
    with SlowStorage(2, real=True) as c:
        c.run("vm", "create", "db", "--on", "host-0", *REAL)
        time.sleep(8)
        c.serve(delay_ms=2 if "--control" in sys.argv else 14)
        pauses = []
        for _ in range(6):
            name = c.json("migrate", "db", "--deadline", "20s", "--no-wait")["name"]
            assert wait(lambda: c.json("migration", "show", name)["state"] in ("COMPLETED", "FAILED"), 40)
            assert wait(lambda: not c.json("vm", "show", "db")["migration"], 10)
            migration = c.json("migration", "show", name)
            pauses.append(int(migration["tally"]["pause_us"]) // 1000)
            print(
                migration["state"],
                f"paused for {pauses[-1]} ms, predicted {int(migration['tally']['predicted_pause_us']) // 1000}",
            )
        # One alone could be a busy machine's doing.
        return sum(pause > 300 for pause in pauses) >= 2


finish(main)
