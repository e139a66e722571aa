"""The store is lost and restored, and one of two controllers cannot reach the new one. Everything else can reach everything. The
hosts that were attached to that controller stay there for as long as it is cut off, although the other one serves. Their guests
confirm no write, and Baton lists them as unreachable and offers a fence. With --control the store comes back on its own disk
instead, and the hosts move to the other controller within seconds."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

RACKS = 6  # So that each controller serves some.


def main():
    with Fleet("--hosts", RACKS, "--racks", RACKS, "--controller-count", 2) as c:
        good = c.via(c.state()["controllers"][1])
        wire = c.wire_to_store("controller-0")
        for i in range(RACKS):
            c.run("vm", "create", f"db-{i}", "--on", f"host-{i}", *SMALL)
        c.backup("backup")
        time.sleep(12)  # Each host goes back to its rack's controller.

        c.stop("store-0")
        wire.cut()
        time.sleep(3)
        if CONTROL:
            c.start("store-0")
        else:
            c.restore("backup", *good)

        def waiting():
            running = {vm["name"] for vm in c.ask(*good, "vm", "list") if vm["state"] == "RUNNING"}
            return [f"db-{i}" for i in range(RACKS) if not (f"db-{i}" in running and c.is_attached(f"host-{i}"))]

        wait(lambda: not waiting(), 45)
        stuck = waiting()
        c.say(*good, "vm", "list")
        print("VMs that are not recorded as running:", stuck)
        if stuck:
            c.stop("controller-0")
            wait(lambda: not waiting(), 15)
            print("once the cut-off controller is stopped:", waiting())
        return stuck


finish(main)
