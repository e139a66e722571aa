"""A VM needs 75 s to be copied under its host's cap, and has 90. After 24 s its destination is cordoned. It must not land there, and no other host can
have it in time. The bug was that it was copied again until it failed with `deadline`, which blames the VM. It must fail at once, name the cordon and run
on where it was. With --control there is no cordon, and the VM lands in time."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import Site


def main():
    with Site("--hosts", 3) as c:
        c.run(
            "vm",
            "create",
            "db",
            "--on",
            "host-0",
            "--memory",
            "64MiB",
            "--devices",
            1,
            "--initial",
            "64KiB",
            "--load",
            "45s",
        )
        c.run("host", "set", "host-0", "--cap", "7.5Mbit/s")
        time.sleep(2)  # Until the host has heard of it.
        name = c.json("migrate", "db", "--deadline", "90s", "--no-wait")["name"]
        show = lambda: c.ask("migration", "show", name)
        assert wait(lambda: show()["state"] == "RUNNING", 10)
        time.sleep(24)
        control, destination = "--control" in sys.argv, show()["destination"]
        if not control:
            c.run("host", "cordon", destination, "--reason", "maintenance")
        assert wait(lambda: show()["state"] in ("COMPLETED", "FAILED"), 80)
        ended = show()
        print(ended["state"], "after", ended["attempts"], "attempts", ended.get("failure", ""))
        if control:
            return ended["state"] == "FAILED"
        names_cordon = f"{destination} was cordoned" in ended.get("failure", {}).get("detail", "")
        return not (names_cordon and ended["attempts"] == 1 and c.runners("db") == ["host-0"])


finish(main)
