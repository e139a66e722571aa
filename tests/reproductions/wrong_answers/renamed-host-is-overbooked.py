"""Every device of the fleet is in use, and a drain waits for room. A full host is renamed as the runbook says. There is no fault.
The new name is up, and looks empty, before it has listed its VMs, so the drain sends it another. It then runs VMs with four
devices, and has two. With --control the agent restarts under the same name."""

import signal

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within
from support.cluster import baton


def main():
    with Site("--hosts", 5, "--models", "a1=2") as site:
        for number in range(5):
            site.run("vm", "create", f"web-{number}", "--on", f"host-{number}", *SMALL, "--devices", 2)
        site.run("drain", "host-4", "--wait-for-room", "--no-wait")
        for number in range(4):
            machine = f"host-{number}"
            name = machine if CONTROL else f"renamed-{number}"
            baton("certs", "--dir", site.dir / "certs", "--role", "host", name)
            site.kill(machine, signal.SIGTERM)
            site.set_flag(machine, "--name", name)
            site.set_flag(machine, "--certs", str(site.dir / f"certs/host-{name}"))
            site.start_only(machine)
            if not CONTROL:
                site.await_state("host", machine, "UNREACHABLE")
                assert within(60, lambda: site.listing()[f"web-{number}"] == ("UNRECORDED", name))
                site.run("vm", "adopt", f"web-{number}", "--on", name)
                site.run("host", "remove", machine)
            site.await_state("vm", f"web-{number}", "RUNNING")
            if within(3, lambda: site.host_of("web-4") != "host-4"):
                site.say("host", "list")
                site.say("vm", "list")
                return True
        return False


finish(main)
