"""docs/fencing.md: when a hung host "still reads on after a cut", BatonFenceHeld pages, and `fencing show` says why.
But Baton withdraws that hold for 5 s of every 15, and the alert needs it for a whole minute. Here an outlet ignores
its cut, and the metric is watched for 25 s. With --control, the cut is held back by --max-cuts 0 instead."""

import re
import time
import urllib.request

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within


def main():
    with Site("--hosts", 4) as site:
        site.add_power_panel("5s")
        if CONTROL:
            site.run("fencing", "set", "--max-cuts", 0)
        site.give("host-0", site.outlet("host-0"))
        site.run("vm", "create", "db", "--on", "host-0", *SMALL)
        page, opener = site.flag("controller-0", "--metrics"), urllib.request.build_opener(
            urllib.request.ProxyHandler({})
        )

        def holds():
            metrics = opener.open(f"http://{page}/metrics").read().decode()
            return re.findall(r'baton_fencing_hosts_held\{reason="(\w+)"\} 1', metrics)

        site.deaf.add("host-0")
        site.hang("host-0")
        try:
            assert within(60, lambda: holds() == ["cut_limit" if CONTROL else "power_unknown"]), holds()
            began = time.monotonic()
            withdrawn = within(25, lambda: not holds())
            print(f"after {time.monotonic() - began:.0f} s the holds are {holds()}, and the cuts {site.cuts}")
            site.say("fencing", "show")
            assert site.json("host", "show", "host-0")["state"] == "UNREACHABLE"
            return withdrawn
        finally:
            site.crash("host-0")


finish(main)
