"""docs/design.md, promise 6: "Whatever was confirmed to a client, of the API or of a guest, is never lost." `baton vm end` is accepted for
an unrecorded VM (exit 0, state `deleting`) while its host's agent is being restarted. The VM's process is paused for the new agent's
first 4 s. The order is then gone: the VM runs on, and is listed as if nobody had ended it. With --control, the process is not paused."""

import contextlib
import os
import signal
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2) as c:
        c.run("cluster", "backup", c.top + "/backup")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.lose_store_and_restore(c.top + "/backup")
        assert wait(lambda: c.ask("vm", "list", "--state", "unrecorded"), 30)
        vm = c.vm_pid("host-0", "db")
        c.stop("host-0")
        ended = c.say("vm", "end", "db", "--on", "host-0")
        c.say("vm", "list")
        if "--control" not in sys.argv:
            os.kill(vm, signal.SIGSTOP)
        try:
            c.start("host-0")
            time.sleep(4)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(vm, signal.SIGCONT)
        gone = wait(lambda: not c.runners("db"), 20)
        c.say("vm", "list")
        print("20 s after the agent came back, db runs on", c.runners("db"))
        return ended.returncode == 0 and not gone


finish(main)
