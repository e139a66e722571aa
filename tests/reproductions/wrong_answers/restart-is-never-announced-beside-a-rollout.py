"""A VM asks for 8 s of notice of a restart. A rollout has yet to reach its host, and a drain of that host gives up moving it
live. `vm show` and `planned_move` then name only the rollout's live move, until the drain shuts the VM down with no notice.
That breaks a promise (policies.md: "`baton vm show` announces it for `--restart-notice`"). With --control there is no rollout."""

import sys
import time

from rig.cluster import alive, finish
from rig.site_events import SMALL, Site

NOTICE = 8


def main():
    with Site("--hosts", 4) as c:
        policy = ("--when-stuck", "restart", "--restart-notice", f"{NOTICE}s")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--stop", "800ms", *policy)
        if "--control" not in sys.argv:  # It begins with an empty host, and waits there for a worker.
            c.run("rollout", "start", "kernel", "--all", "--max-hosts", 1)
        pid, began, shown, announced = c.vm_pid("host-0", "db"), time.monotonic(), None, None
        c.run("drain", "host-0", "--no-wait")
        while alive(pid):
            assert time.monotonic() < began + 60, "the drain did not restart the VM"
            move = c.ask("vm", "show", "db").get("planned_move", {})
            if move.get("method") == "METHOD_RESTART":
                announced = announced or time.monotonic()
            if (move.get("cause"), move.get("method")) != shown:
                shown = move.get("cause"), move.get("method")
                lines = [line for line in c.run("vm", "show", "db").stdout.splitlines() if line.startswith("Plan")]
                print(f"{time.monotonic() - began:4.1f} s: planned_move is {move}; vm show has {lines}")
            time.sleep(0.1)
        had = time.monotonic() - announced if announced else 0
        print(f"{time.monotonic() - began:4.1f} s: its process has ended, {had:.1f} s after a restart was first shown")
        c.say("events", "--vm", "db")
        return had < NOTICE - 2


finish(main)
