"""A VM's process hangs, and its host is drained. `vm delete`, which cancels a drain's migration, never finishes, since that migration's cleanup
waits for the process. With --control the host is not drained, and the hung VM is deleted at once."""

import os
import signal

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within


def main():
    with Site("--hosts", 3) as site:
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        (process,) = site.vm_processes("host-0")
        os.kill(process, signal.SIGSTOP)
        assert within(60, lambda: site.json("cluster", "show")["vms_down"] == 1)
        if not CONTROL:
            site.say("drain", "host-0", "--deadline", "5s", "--timeout", "10s")
        return site.say("vm", "delete", "web", "--timeout", "1m").returncode != 0


finish(main)
