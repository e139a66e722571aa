"""A page of VMs is bounded by their number and not by their size, and a spec may take 64 KiB. With 80 such VMs a page is more than
the 4 MiB that a gRPC client takes, so `baton vm list` exits with 4 and lists nothing, and so does a ListVms with the default page.
With --control, there are 40."""

import json

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet

REGROWTH = "{mib = 0.01, on = 'pause', times = 1, first_ms = 1, stagger_ms = 1, jitter_ms = 1, driven_by = 'device'}"
DEVICE = f"[[vms.devices]]\ninitial_mib = 0.01\nregrow = [{', '.join([REGROWTH] * 64)}]\n"


def main():
    count = 40 if CONTROL else 80
    with Fleet("--hosts", 2, "--slots", 50) as c:
        with open(c.top + "/vms.toml", "w") as file:
            file.write(f"[[vms]]\ngroup = 'GROUP'\ncount = 10\nmemory_mib = 1\npacked = true\n{DEVICE * 16}")
        text = open(c.top + "/vms.toml").read()
        for group in range(count // 10):
            with open(c.top + "/vms.toml", "w") as file:
                file.write(text.replace("GROUP", f"group{group}"))
            c.run("vm", "create", "--file", c.top + "/vms.toml", "--no-wait")
        listed = c.run("vm", "list", "--json", check=False)
        print(f"$ baton vm list   -> exit {listed.returncode} {listed.stderr}")
        return listed.returncode != 0 or len(json.loads(listed.stdout)) != count


finish(main)
