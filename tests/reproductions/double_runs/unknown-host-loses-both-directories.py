"""A host joins after the backup, and a VM moves there. The store is restored, so it has no record of that host. The host's run and
data directories are both gone, while the VM runs on. Its agent is let in and reports no VMs, so `vm recover` runs the VM twice.
With --control, the data directory stays, and the agent is refused."""

import os

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        shown = lambda: c.ask("host", "show", "host-2")
        runs_in = lambda folder: '"running"' in c.guest(folder, "db", "stat")
        c.run("vm", "create", "db", *SMALL, "--on", "host-0")
        c.backup("monday")
        c.add_host("host-2")
        c.run("migrate", "db", "--to", "host-2")

        c.stop("host-2")
        for folder in ("run",) if CONTROL else ("run", "data"):
            os.rename(f"{c.dir}/host-2/{folder}", f"{c.dir}/host-2/old-{folder}")
        c.restore("monday")
        c.start("host-2")
        assert wait(lambda: shown().get("state") == "UP" or shown().get("refused_agent"), 60)
        for host in ("host-0", "host-1"):
            c.await_host(host, "UP")
        if not wait(lambda: c.ask("vm", "recover", "db") or runs_in("host-0/run"), 10 if CONTROL else 45):
            return False
        return wait(lambda: runs_in("host-0/run") and runs_in("host-2/old-run"), 45)


finish(main)
