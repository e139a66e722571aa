"""With no fault, a 4 MiB VM is refused for good with `pause_budget`, after its guest has been stopped eight times, only because
its host has earlier moved another VM over a faster path. The source predicts each pause from the best rate that it has ever
seen, and not from what this path has just carried, so it never throttles and learns nothing from the overruns. A drain would
list the VM as blocked. With `--control`, the earlier migration is left out, and the same VM moves at its first attempt.
Needs root, for a network namespace of its own, and tc."""

import sys

from rig.cluster import wait
from rig.data_path import ending_of, in_own_network, slow_down_path_to
from rig.site_events import Site


def main():
    with Site("--hosts", 3) as c:
        c.run("vm", "create", "web", "--on", "host-0", "--memory", "128MiB")
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "4MiB", "--dirty", "4MiB/s")
        c.run("vm", "write", "db", 1, 111)
        slow_down_path_to(c, "host-2", "10mbit")
        if sys.argv[1:] != ["--control"]:
            c.run("migrate", "web", "--to", "host-1")
        c.run("migrate", "db", "--to", "host-2", "--deadline", "70s", "--no-wait")
        migration = ending_of(c, "db", 90)
        tally = migration["tally"]
        print(
            f"{tally['pauses_undone']} pauses were undone, and the guest lost {int(tally['guest_lost_us']) // 1000} ms"
        )
        assert wait(lambda: c.serves("db", 1, 111), 10)
        return migration["state"] != "COMPLETED"


in_own_network(main)
