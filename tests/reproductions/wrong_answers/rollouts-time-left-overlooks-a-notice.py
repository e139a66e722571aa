"""One of a rollout's eight hosts has a VM with 24 hours of notice. While the others are maintained, `rollout show` counts down from about 9 s to 2 s,
though `vm show` says that the VM cannot move before tomorrow. With --control the VM asks for no notice."""

import time

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site


def main():
    with Site("--hosts", 8) as site:
        site.run("vm", "create", "db", "--on", "host-7", *SMALL, *(() if CONTROL else ("--notice", "24h")))
        site.run("rollout", "start", "kernel", "--all")
        with site.background("rollout", "work", "kernel", "--exec", "sleep 1"):
            for _ in range(200):
                shown = site.json("rollout", "show", "kernel")
                due = int(site.json("vm", "show", "db").get("planned_move", {}).get("not_before", 0)) / 1000
                if "seconds_left" in shown and shown["seconds_left"] < (due - time.time()) / 2:
                    site.say("rollout", "show", "kernel")
                    site.say("vm", "show", "db")
                    return True
                if shown["counts"]["done"] >= 7:
                    return False
                time.sleep(0.2)
        raise RuntimeError("the rollout did not go on")


finish(main)
