"""The QEMU of a real guest that has no devices hangs, and the guest is migrated. The failure is "device 0 hung", with the advice to check that device.
With --control QEMU does not hang."""

import os
import signal

from rig.cluster import finish
from rig.powered_site import CONTROL, Site, within
from rig.qemu_guests import images, qemus_of


def main():
    with images() as folder, Site("--hosts", 2, "--images", folder) as site:
        boot = ("--kernel", "kernel", "--initrd", "initrd", "--append", "console=ttyS0 quiet")
        site.run("vm", "create", "web", "--on", "host-0", "--memory", "128MiB", *boot)
        if not CONTROL:
            os.kill(qemus_of(site, "host-0")[0], signal.SIGSTOP)
            assert within(60, lambda: site.json("cluster", "show")["vms_down"] == 1)
        site.say("migrate", "web", "--pause-budget", "5s", "--timeout", "1m")
        return "device 0" in site.say("migration", "explain", "web").stdout


finish(main)
