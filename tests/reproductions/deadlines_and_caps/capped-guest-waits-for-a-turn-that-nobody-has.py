"""The only migration of a cluster: a guest of 33 MiB writes 4 MB/s, under a cap of 5 MB/s on a link of 50 MB/s. Once its first
copy is over it says "waiting for its turn to pause", and fails with "it was ready, and waiting for the store or its turn (allow
a longer deadline, or run fewer migrations at once)". Neither the store nor a turn held it up, and the cap is never named. That
breaks a promise (drains.md: "If a cap is too low for a migration's deadline, `baton migration explain` says so").
With --control there is no cap, and it moves."""

import sys
import time

from rig.data_path import in_own_network, slow_down_path_to
from rig.site_events import Site

GUEST = '[[vms]]\ngroup = "db"\ncount = 1\nmemory_mib = 33\ndirty_mib_s = 3.8\nhot_fraction = 0.5\n'


def blames_a_turn(c, vm):
    name, began, said = c.json("migrate", vm, "--deadline", "12s", "--no-wait")["name"], time.monotonic(), ""
    while (migration := c.json("migration", "show", name))["state"] not in ("COMPLETED", "FAILED"):
        if said != (said := migration["waiting_for"].split(", with")[0][:70]):
            print(f"{time.monotonic() - began:4.1f} s: {migration['waiting_for']}")
        time.sleep(0.3)
    failure = str(migration.get("failure", "")) * (migration["state"] == "FAILED")
    print(f"{time.monotonic() - began:4.1f} s:", migration["state"], failure)
    print(len(c.log("host-0", "reservation_unused")), "reservations have been unused")
    return "its turn" in failure and "cap" not in failure


def main():
    with Site("--hosts", 2) as c:
        slow_down_path_to(c, "host-1", "400mbit")
        open(c.top + "/guest.toml", "w").write(GUEST)
        for _ in range(4):  # A round that happens to end well moves the guest.
            c.run("host", "set", "host-0", "--cap", 0)
            c.run("vm", "create", "earlier", "--on", "host-0", "--memory", "64MiB")
            c.run("migrate", "earlier")  # The host has sent at its link's rate before.
            c.run("vm", "delete", "earlier")
            if "--control" not in sys.argv:
                c.run("host", "set", "host-0", "--cap", "40Mbit/s")
            c.run("vm", "create", "--file", c.top + "/guest.toml", "--on", "host-0")
            if blames_a_turn(c, "db-0"):
                return True
            c.run("vm", "delete", "db-0")


in_own_network(main)
