"""A drain says that it needs "at least" several times as long as it then takes. docs/api.md calls `least_seconds_left` a
lower bound. Nothing is changed meanwhile, and nothing is short of processors: the host has a steady cap, its first VM is
full, and the others have touched only a twentieth of their memory. With --control all the VMs are full."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import Site


def main():
    with Site("--hosts", 2) as c:
        zeros = 0 if "--control" in sys.argv else 0.95
        with open(c.top + "/vms.toml", "w") as file:
            file.write('[[vms]]\ngroup = "full"\nmemory_mib = 96\n')
            file.write(f'[[vms]]\ngroup = "idle"\ncount = 8\nmemory_mib = 48\nzero_fraction = {zeros}\n')
        c.run("vm", "create", "--file", c.top + "/vms.toml", "--on", "host-0")
        c.run("host", "set", "host-0", "--cap", "80Mbit/s")
        drain, said = c.json("drain", "host-0", "--no-wait")["name"], []

        def is_over():
            view = c.ask("drain", "show", drain)
            said.append((time.monotonic(), view.get("least_seconds_left", 0), view.get("seconds_left", 0)))
            return view["state"] != "RUNNING"

        assert wait(is_over, 90) and c.ask("drain", "show", drain)["state"] == "FINISHED"
        end = said[-1][0]
        at, least, about = max(said, key=lambda each: each[1] - (end - each[0]))
        print(f"with {end - at:.1f} s left, it said at least {least:.1f} s, and about {about:.1f} s")
        return least > 1.25 * (end - at) + 2


finish(main)
