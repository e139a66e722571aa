"""A destination's mount is read-only, and its process dies in the handover while the source's agent is down. It refuses, and the
record carries its end. Its agent is then restarted, and releases the leftover though that end is still unwritten. So the source,
whose mount is sound, cannot resume the VM until the other mount is mended. With --control the destination's agent stays."""

import os
import signal
import time

from rig.cluster import finish, wait
from rig.failing_mounts import CONTROL, Mounts
from rig.lost_records import Fleet
from rig.site_events import SMALL


class Rig(Mounts, Fleet):
    pass


def main():
    with Rig("--hosts", 3) as c:
        c.give_own_mounts("host-1")
        c.allow_holding("host-1")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        with c.handover_held("db", "host-1"):
            c.remount("ro", "host-1")
            os.kill(c.program("host-0")["pid"], signal.SIGKILL)
            os.kill(c.vm_pid("host-1", "db"), signal.SIGKILL)
        assert wait(lambda: "on host-1 ended" in c.run("migration", "show", "db").stdout, 20), "it did not refuse"
        if not CONTROL:
            c.restart_agent("host-1")
        time.sleep(2)
        c.start("host-0")
        runs = wait(lambda: c.runners("db"), 25)
        c.say("vm", "list")
        if not runs:
            c.remount("rw", "host-1")
            print("once host-1's mount is mended, it runs on", wait(lambda: c.runners("db"), 15))
        return not runs


finish(main)
