"""An easy VM must not be refused. One VM's device takes 10 s to stop, and its budget of 30 s has ample time to spare. Its first attempt
ends in the pause, because the arriving process is killed. Its next pause then asks for quiet, however long it is, so its host's other
migrations stand still for 10 s. A small VM that begins after the fault misses its deadline on an idle link. With --control nothing is killed."""

import os
import signal
import sys
import time

from rig.cluster import finish, wait
from rig.migration_probe import Lab, outcome
from rig.site_events import SMALL

CONTROL = "--control" in sys.argv


def main():
    with Lab("--hosts", 3) as c:
        c.run("vm", "create", "slow", "--on", "host-0", *SMALL, "--devices", 1, "--stop", "10s")
        c.run("vm", "create", "beside", "--on", "host-0", *SMALL)
        slow = c.begin("slow", "--to", "host-1", "--pause-budget", "30s", "--max-guest-loss", "100s")
        is_paused = lambda: "host-0" not in c.runners("slow")
        assert wait(is_paused, 20)
        if not CONTROL:
            os.kill(c.vm_pid("host-1", "slow"), signal.SIGKILL)
            assert wait(lambda: c.migration(slow).get("attempts") == 2, 30)
            time.sleep(1)
            assert wait(is_paused, 20)
        small = c.begin("beside", "--to", "host-2", "--deadline", "6s")
        ended = [c.await_end(name, 30) for name in (small, slow)]
        for migration in ended:
            print(migration.get("vm"), outcome(migration), migration.get("tally", {}).get("pauses_undone"))
        return ended[0].get("state") == "FAILED"


finish(main)
