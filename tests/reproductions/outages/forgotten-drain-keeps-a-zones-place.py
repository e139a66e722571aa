"""A zone's drain never goes on, though `drain watch` runs and every cell answers. A cell finished while no command ran, its host was
undrained, and it then forgot the drain, with the zone's only place. zones.md: cells pass places on "when they no longer need them",
and any command may be killed and repeated. A rollout's record is kept until all cells are over; a drain's is not.

Trigger: the watch begins after --keep-finished-s, an hour by default and 2 s here. With --control the setting is left alone."""

import subprocess
import time

from rig.workers import CONTROL, SMALL, Zone
from rig.cluster import finish, wait


def main():
    with Zone() as zone:
        first = zone.cells[0]
        if not CONTROL:
            first.set_flag("controller-0", "--keep-finished-s", "2")
            first.stop("controller-0")
            first.run("up")
        zone.run("--timeout", "50s", "vm", "create", "web", "--count", 3, "--on", "host-0", *SMALL, "--notice", "5s")
        zone.run("vm", "create", "db", "--on", "host-1", *SMALL)
        name = zone.json("drain", "host-0", "host-1", "--parallel", 1, "--no-wait")["name"]
        assert wait(lambda: zone.states("drain", name)[0] == "FINISHED", 60)
        assert zone.json("vm", "show", "db")["host"] == "host-1"
        zone.must("host", "undrain", "host-0")
        wait(lambda: not first.json("drain", "list"), 3 if CONTROL else 40)
        time.sleep(1)
        zone.background("--json", "drain", "watch", name, stdout=subprocess.DEVNULL)
        has_moved = wait(lambda: zone.json("vm", "show", "db")["host"] != "host-1", 30)
        zone.say("drain", "show", name)
        return not has_moved


finish(main)
