"""A real guest's QEMU is paused with SIGSTOP, and its agent is restarted meanwhile. The guest's process group is in the agent's session, so
the kernel sends the orphaned group SIGHUP. baton-qemu ignores that, but QEMU has a handler of its own, and exits. The guest loses its memory.
With --control QEMU is continued before the agent's restart."""

import contextlib
import os
import signal
import time

from rig.cluster import finish
from rig.powered_site import CONTROL, Site
from rig.qemu_guests import images, qemus_of


def main():
    with images() as folder, Site("--hosts", 1, "--images", folder) as site:
        site.create_stopped_guest("db", "host-0")
        site.run("vm", "start", "db", "--timeout", "1m")
        [qemu] = qemus_of(site, "host-0")
        os.kill(qemu, signal.SIGSTOP)
        time.sleep(2)
        if CONTROL:
            os.kill(qemu, signal.SIGCONT)
        site.kill("host-0", signal.SIGTERM)
        with contextlib.suppress(ProcessLookupError):
            os.kill(qemu, signal.SIGCONT)
        site.start_only("host-0")
        time.sleep(10)
        site.say("vm", "show", "db")
        return qemus_of(site, "host-0") != [qemu]


finish(main)
