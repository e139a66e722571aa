"""`vm restart --elsewhere` is accepted, and the fleet's one free slot is kept for the VM. Its ailing host hangs as it ends the VM's process.
The brake `vms_could_not_resume` counts that slot as taken, though it is kept for this very VM, so the hung host is never cut and the VM stays down.
The host should be cut, and the VM run in that slot. With --control the host hangs with no restart under way."""

import ctypes
import os

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within
from support.store import await_log

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_O_TRACEEXIT, WALL = 17, 0x4206, 0x40, 0x40000000


def main():
    with Site("--hosts", 3, "--slots", 1) as site:
        site.add_power_panel("2s")
        site.give("host-0", site.outlet("host-0"))
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        site.run("vm", "create", "other", "--on", "host-1", *SMALL)
        if CONTROL:
            site.hang("host-0")
        else:
            # The VM's process is slow to exit, so that the hang comes at a known moment.
            ptrace = ctypes.CDLL(None).ptrace
            pid = next(pid for pid, words in site.lasting_processes("host-0").items() if words[0].endswith("baton-vm"))
            assert ptrace(PTRACE_SEIZE, pid, None, ctypes.c_void_p(PTRACE_O_TRACEEXIT)) == 0
            try:
                site.run("vm", "restart", "web", "--elsewhere", "--no-wait")
                await_log(site, "host-0", "an operator restarted the VM")
                site.hang("host-0")
                os.waitpid(pid, WALL)
            finally:
                ptrace(PTRACE_DETACH, pid, None, None)
        if within(45, lambda: site.cuts):
            site.await_state("host", "host-0", "FENCED")
            site.await_state("vm", "web", "RUNNING")
            return False
        for words in (("vm", "list"), ("host", "list"), ("fencing", "show")):
            site.say(*words)
        assert site.json("host", "show", "host-0")["power"]["hold"] == "VMS_COULD_NOT_RESUME"
        site.power_off("host-0")
        print("once the power is off, web runs on", site.await_state("vm", "web", "RUNNING")["host"])
        return True


finish(main)
