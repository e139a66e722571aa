"""docs/limits.md: Baton gives a host that joined after the backup some seconds to call. Those ran on while the store is out of reach,
when no host can register. `db` has moved to such a host, whose agent runs and calls throughout. The store is paused for
5 s just after the restore. A script's `vm recover db` is then accepted at once, and `db` runs twice. With --name, `db` was
created since the backup, and `vm create db` starts a second one. Since it is a race, it is tried on several clusters.
With --control, the store is left alone."""

import sys
import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

NAME = "--name" in sys.argv


def trial():
    with Fleet("--hosts", 3) as c:
        if not NAME:
            c.run("vm", "create", "db", *SMALL, "--on", "host-0")
        c.backup("backup")
        c.add_host("host-3")
        if NAME:
            c.run("vm", "create", "db", *SMALL, "--on", "host-3")
        else:
            c.run("migrate", "db", "--to", "host-3")
        c.run("vm", "write", "db", 7, 42)

        c.restore("backup")
        if not CONTROL:
            with c.frozen(c.pids("etcd")[0]):
                time.sleep(5)
        command = ("vm", "create", "db", *SMALL) if NAME else ("vm", "recover", "db")
        accepted = c.accepts_before_up("host-3", command)
        print("accepted:", bool(accepted))
        return c.runs_twice("db", 3 if accepted else 0)


finish(lambda: any(trial() for _ in range(8)))
