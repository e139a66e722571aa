"""A VM is down because no host could start it, and its host is cordoned. `baton migrate` gives it to the other host, which
cannot start it either. The migration is FAILED, but the VM stays on that host, and starts there once it is repaired.
docs/promises.md: "A failed migration leaves the VM where it was". With --control the source is not cordoned."""

import os
import signal
import sys

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        pid, vm = c.vm_pid("host-0", "db"), lambda: c.ask("vm", "show", "db")
        for host in ("host-0", "host-1"):
            os.rename(f"{c.dir}/{host}/run", f"{c.dir}/{host}/run.away")
            open(f"{c.dir}/{host}/run", "w").close()  # No VM's folder can be made here any more.
        os.kill(pid, signal.SIGKILL)
        assert wait(lambda: vm().get("waiting_for", "").startswith("host host-1 could not start it"), 40)
        if "--control" not in sys.argv:
            c.run("host", "cordon", "host-1", "--reason", "repairs")
        name = c.json("migrate", "db", "--to", "host-0", "--no-wait")["name"]
        assert wait(lambda: c.ask("migration", "show", name).get("state") == "FAILED", 40)
        owner = c.json("vm", "show", "db")["host"]
        print("the migration from host-1 to host-0 has FAILED, and the VM is on", owner)
        return owner != "host-1"


finish(main)
