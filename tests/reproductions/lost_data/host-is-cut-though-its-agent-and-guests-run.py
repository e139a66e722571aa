"""A host loses its path to the controllers, but not the storage, and Baton holds back since it is seen alive. Then its
baton-beat alone is killed, as by the kernel when memory is short. The agent runs on, and so does the VM, but the agent
starts another baton-beat only when it hears a controller. So the beat stops, and the power is cut under a running guest.
The agent should start it again, as it does while it has a controller. With --control baton-beat is killed just before
the path is lost instead."""

import os
import signal
import time

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Relay, Site, within


def main():
    with Site("--hosts", 3) as site, Relay(site.controllers[0]) as path:

        def beats():
            return [pid for pid, words in site.processes("host-0").items() if words[0].endswith("baton-beat")]

        site.add_power_panel("5s")
        site.set_flag("host-0", "--controllers", path.address)
        site.restart("host-0")
        site.await_state("host", "host-0", "UP")
        site.give("host-0", site.outlet("host-0"))
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        if CONTROL:
            os.kill(beats()[0], signal.SIGKILL)
            time.sleep(3)
        path.cut()
        assert within(60, lambda: site.json("host", "show", "host-0")["power"]["hold"] == "SEEN_ALIVE"), "no hold"
        if not CONTROL:
            os.kill(beats()[0], signal.SIGKILL)
        time.sleep(2)
        print("on the host:", sorted(os.path.basename(words[0]) for words in site.lasting_processes("host-0").values()))
        within(25, lambda: site.cuts)
        print("cuts, with the number of running VMs:", site.cuts)
        site.say("events", "--host", "host-0", "--failures")
        return bool(site.cuts)


finish(main)
