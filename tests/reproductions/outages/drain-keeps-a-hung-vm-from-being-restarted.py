"""A VM's process hangs, and its host is drained. The migration misses its deadline, and then stays `cleaning_up`, "waiting for host-0 to clean up, or to be fenced",
though that host is up. `vm restart`, which the VM's note advises, is refused: "wait for the migration or cancel it". Neither an undrain nor a cancel ends it.
The same holds for a real guest's baton-qemu. With --control the host is not drained."""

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
            site.say("drain", "host-0", "--deadline", "5s", "--timeout", "30s")
            site.say("migration", "explain", "web")
            site.say("host", "undrain", "host-0")
            site.say("migration", "cancel", "web", "--timeout", "20s")
        site.say("vm", "list")
        is_counted = site.json("cluster", "show")["vms_down"] == 1
        print("counted as down:", is_counted)
        return site.say("vm", "restart", "web", "--timeout", "30s").returncode != 0 or not is_counted


finish(main)
