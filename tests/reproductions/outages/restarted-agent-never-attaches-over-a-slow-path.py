"""A host's path to its controller has a round trip of 1.2 s, as a congested link can, so a call takes over 2 s to be welcomed. The agent is restarted.
It holds a VM, so it hangs up after 2 s each time, and never attaches. No write of its guest is confirmed, and the host cannot be drained.
With --control, the round trip is 0.2 s."""

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", *SMALL, "--on", "host-0")
        path = Wire(c.flag("controller-0", "--listen"), delay=0.1 if CONTROL else 0.6)
        c.set_flag("host-0", "--controllers", path.address)
        c.restart("host-0")
        confirmed = c.managed_write("host-0", "db", 1, 7, 60)
        print("a write was confirmed:", confirmed, "| calls:", len(path.sockets) // 2)
        c.say("host", "list")
        return not confirmed


finish(main)
