"""A capped drain of two hosts. One has many plain VMs. The other has one small VM whose devices regrow at a sixth of the cap.
The drain divides its cap by bytes left, so that host gets a twentieth of it, less than the regrowth, and for that is cut to a thirty-second of that again.
The VM fails every try and the drain ends incomplete, though it needs only seconds of the cap. A rack's cap does the same.
With --control the two hosts have caps of their own, which add up to the same rate."""

from rig.cluster import finish
from rig.everyday import CONTROL, Fleet
from rig.site_events import SMALL

CAP = ("--cap", "64Mbit/s")


def main():
    with Fleet("--hosts", 4) as c:
        devices = ("--devices", 8, "--initial", "1MiB", "--regrow", "160KiB", "--regrow-every", "1s")
        c.run("vm", "create", "trainer", "--on", "host-0", *SMALL, *devices)
        c.run("vm", "create", "web", "--count", 20, "--on", "host-1", "--memory", "32MiB")
        if CONTROL:
            c.run("host", "set", "host-0", "--cap", "20Mbit/s")
            c.run("host", "set", "host-1", "--cap", "44Mbit/s")
        done = c.conclude("drain", "host-0", "host-1", "--deadline", "30s", *(() if CONTROL else CAP), timeout=360)
        assert done.returncode in (0, 1)
        return done.returncode == 1


finish(main)
