"""No fault. A script repeats a drain that has no room, as the runbook advises. Each try leaves a cordon, and after 32 the host
cannot be drained even once there is room. With --control it tries three times."""

from rig.cluster import finish
from rig.everyday import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3, "--slots", 1) as c:
        c.run("vm", "create", "web", "--on", "host-0", *SMALL)
        c.run("drain", "host-1", "host-2")
        for _ in range(3 if CONTROL else 40):
            c.run("drain", "host-0", check=False)
        c.run("host", "undrain", "host-1", "host-2")
        return c.conclude("drain", "host-0").returncode != 0


finish(main)
