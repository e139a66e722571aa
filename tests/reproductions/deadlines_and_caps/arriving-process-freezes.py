"""In precopy, the process that is receiving a VM stops running (SIGSTOP here; a frozen cgroup or a stuck disk does the same), while
its agent lives. A hung device there is noticed in 1.5 s and the VM goes elsewhere, but this is never noticed. A third host is idle,
yet the migration stands still until its deadline, and then reports that it was ready and waiting for the store or its turn.
With `--control`, the process is killed instead, and the VM moves."""

import os
import signal
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import Site


def main():
    with Site("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "64MiB")
        c.run("vm", "write", "db", 1, 111)
        c.run("host", "set", "host-0", "--cap", "100Mbit/s")  # About 6 s.
        time.sleep(2)
        c.run("migrate", "db", "--deadline", "60s", "--no-wait")
        time.sleep(2)
        migration = c.ask("migration", "show", "db")
        assert migration["state"] == "RUNNING"
        os.kill(
            c.vm_pid(migration["destination"], "db"),
            signal.SIGKILL if sys.argv[1:] == ["--control"] else signal.SIGSTOP,
        )
        assert wait(lambda: c.ask("migration", "show", "db").get("state") in ("COMPLETED", "FAILED"), 80)
        migration = c.ask("migration", "show", "db")
        print(migration["state"], "after", migration["attempts"], "attempts", migration.get("failure", ""))
        assert wait(lambda: c.serves("db", 1, 111), 10)
        return migration["state"] != "COMPLETED"


finish(main)
