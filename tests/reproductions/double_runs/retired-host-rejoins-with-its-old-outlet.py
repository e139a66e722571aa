"""A host with an outlet is retired by `baton host remove`, and its outlet is switched off. Later the machine is plugged in
somewhere else, with an empty data directory, and joins "as a new host". Nobody gives it a power device. But it has the
retired host's outlet again, marked as checked. When it then stalls, Baton reads that outlet as off and fences it, and the
VM has a process on two hosts. A new host should have no device, or at least none that has not passed a check since.
With --control the host's devices are taken away before it is retired."""

import shutil
import time

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within


def main():
    with Site("--hosts", 4) as site:
        site.add_power_panel("2s")
        site.give("host-3", site.outlet("host-3"))
        site.run("drain", "host-3")
        if CONTROL:
            site.run("fencing", "devices", "host-3", "--none")
        site.power_off("host-3")
        site.await_state("host", "host-3", "UNREACHABLE")
        site.say("host", "remove", "host-3")
        site.say("fencing", "show")

        shutil.rmtree(site.flag("host-3", "--data-dir"))
        site.run("up")
        site.await_state("host", "host-3", "UP")
        site.run("host", "undrain", "host-3")
        site.run("vm", "create", "web", "--on", "host-3", *SMALL)
        site.run("vm", "write", "web", 1, 11)
        time.sleep(10)
        print("its devices, 10 s after it joined:", site.json("host", "show", "host-3").get("power", {}).get("methods"))

        site.hang("host-3")
        site.await_state("host", "host-3", "UNREACHABLE", "FENCED")
        moved = within(20, lambda: (shown := site.listing()["web"])[0] == "RUNNING" and shown[1] != "host-3")
        site.say("events", "--host", "host-3")
        if not moved:
            return False
        print("hosts with a process of the VM:", [f"host-{n}" for n in range(4) if site.vm_processes(f"host-{n}")])
        return bool(site.vm_processes("host-3"))


finish(main)
