"""A drain moves a VM, whose process hangs after it has sent its last state. `vm delete` never finishes: the destination may yet get its grant,
and the source waits for the process. With --control the migration is cancelled and the VM restarted first."""

import os
import signal
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.allow_holding("host-1")
        c.run("vm", "create", "web", "--on", "host-0", *SMALL)
        open(c.points + "/destination-paused", "w").close()
        c.run("drain", "host-0", "--no-wait", "--pause-budget", "20s")
        with c.runner.accept()[0] as held:
            # Nothing shows when the source has sent it.
            time.sleep(1)
            os.kill(c.vm_pid("host-0", "web"), signal.SIGSTOP)
            held.sendall(b"go\n")
        assert wait(lambda: "does not answer" in c.ask("vm", "show", "web").get("waiting_for", ""), 60)
        if CONTROL:
            c.run("migration", "cancel", "web", "--no-wait")
            c.run("vm", "restart", "web")
        return c.say("vm", "delete", "web", "--timeout", "15s").returncode != 0


finish(main)
