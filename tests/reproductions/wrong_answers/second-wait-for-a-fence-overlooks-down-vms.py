"""cli.md: exit status 1 means that "a fenced host's VMs are still down after --wait". A rack loses its power while the shared storage is away.
`host fence --rack --wait` gives its VM to another host, which cannot start it, and rightly exits with 1. The same command, repeated with the same key,
exits with 0 at once, and says that none is still down. The VM runs nowhere. With --control the storage returns before the repeat."""

import os

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within


def main():
    with Site("--hosts", 3, "--racks", 3) as site:
        site.run("vm", "create", "db", "--on", "host-0", *SMALL)
        site.power_off("host-0")
        os.rename(site.dir / "storage", site.dir / "away")
        site.await_state("host", "host-0", "UNREACHABLE")
        fence = ("host", "fence", "--rack", "rack-0", "--powered-off", "--wait", "5s", "--idempotency-key", "outage")
        assert site.say(*fence).returncode == 1
        assert within(30, lambda: site.host_of("db") != "host-0")
        if CONTROL:
            os.rename(site.dir / "away", site.dir / "storage")
            site.await_state("vm", "db", "RUNNING")
        status = site.say(*fence).returncode
        site.say("vm", "list")
        return status == 0 and site.json("vm", "show", "db")["state"] != "RUNNING"


finish(main)
