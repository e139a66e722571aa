"""docs/limits.md: a host that joined after the backup has 7 s to call, "of which each silent controller can take two". The store is lost, and all three
controllers are silent. The agents of three such hosts restart meanwhile. An agent with no run doubles its wait after each timeout. After the restore
only one controller stays silent, but that holds each agent for 16 s. The names of their VMs are given out, and two VMs run under each.
With --control, the agents do not restart."""

import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

NEW = ("host-3", "host-4", "host-5")


def main():
    with Fleet("--hosts", 3, "--controller-count", 3) as c:
        c.backup("backup")
        for host in NEW:
            c.add_host(host)
            c.run("vm", "create", "db-" + host, *SMALL, "--on", host)
        via = c.via(c.flag("controller-0", "--listen"))
        pids = [c.program(f"controller-{i}")["pid"] for i in range(3)]
        c.stop("store-0")
        with c.frozen(pids[2]):
            with c.frozen(pids[0]), c.frozen(pids[1]):
                for host in () if CONTROL else NEW:
                    c.restart(host)
                time.sleep(16)
                c.lose_store_and_restore(c.top + "/backup")
            c.await_new_records(None, *via)
            for host in NEW:
                print(host, "accepted:", c.accepts_before_up(host, ("vm", "create", "db-" + host, *SMALL), *via))
            return any([c.runs_twice("db-" + host, 1) for host in NEW])


finish(main)
