"""A handover is quick: the guest runs on its destination, and answers, well within a second. But the source's agent is paused for 5 s
after its grant. The migration is reported with a pause of over 5 s, though the destination has recorded the true one. With
--destination, the source's agent is restarted, and the destination's is paused just after it has told the VM to run. With --control,
no agent is paused."""

import contextlib
import os
import signal
import sys
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

DESTINATION = "--destination" in sys.argv


def main():
    with Fleet("--hosts", 3) as c:
        c.allow_holding("host-1")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--resume", "100ms")
        source, destination = c.program("host-0")["pid"], c.program("host-1")["pid"]
        with contextlib.ExitStack() as paused:
            with c.handover_held("db", "host-1"):
                if DESTINATION:
                    os.kill(source, signal.SIGKILL)
                elif not CONTROL:
                    paused.enter_context(c.frozen(source))
                began = time.monotonic()
            if DESTINATION and not CONTROL:
                time.sleep(0.04)  # The device is resuming.
                paused.enter_context(c.frozen(destination))
            assert wait(lambda: '"running"' in c.guest("host-1/run", "db", "stat"), 1)
            print(f"the guest ran {time.monotonic() - began:.2f} s after the grant")
            print("a write:", c.guest("host-1/run", "db", "write 1 111", timeout=1))
            time.sleep(5)
        if DESTINATION:
            c.start("host-0")
        pause_us = lambda: int(c.json("migration", "show", "db").get("tally", {}).get("pause_us", 0))
        wait(pause_us, 20)
        c.say("migration", "watch", "db")
        return pause_us() > 3e6


finish(main)
