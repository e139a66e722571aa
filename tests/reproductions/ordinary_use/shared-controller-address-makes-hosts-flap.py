"""Two controllers advertise one address, as when controller.toml is copied and only the name is changed. Nothing warns.
Every 6 s the second one records the hosts of its racks as unreachable, though they are attached to the first, which
takes that back at once. With --control each advertises its own."""

import time

from rig.cluster import finish
from rig.everyday import CONTROL, Fleet


def main():
    with Fleet("--hosts", 6, "--racks", 6, "--controller-count", 2) as c:
        c.set_flag("controller-1", "--advertise", c.flag("controller-1" if CONTROL else "controller-0", "--listen"))
        c.restart("controller-1")
        time.sleep(30)
        verdicts = len(c.log("controller-1", "host_unreachable"))
        print(f"in 30 s, sound hosts were recorded as unreachable {verdicts} times")
        return verdicts > 6


finish(main)
