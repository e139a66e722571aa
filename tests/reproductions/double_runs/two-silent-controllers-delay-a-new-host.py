"""docs/limits.md: Baton does not know of the VMs on a host that joined after the backup "and stays away". This one does not stay away: its agent
runs and calls throughout. `db` has moved there since the backup. Two controllers of three are silent during the restore, as they are if their
machines were lost with the store. The agent's calls to them take longer than the third waits. `vm recover db` is accepted, and `db` runs twice.
With --name, `db` was created since the backup, and `vm create db` starts a second one. Agents choose a controller at random, so it is tried on
several clusters. With --control, no controller is paused."""

import contextlib
import sys
import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

NAME = "--name" in sys.argv


def trial():
    with Fleet("--hosts", 1, "--controller-count", 3) as c, contextlib.ExitStack() as paused:
        if not NAME:
            c.run("vm", "create", "db", *SMALL, "--on", "host-0")
        c.backup("backup")
        c.add_host("host-3")
        if NAME:
            c.run("vm", "create", "db", *SMALL, "--on", "host-3")
        else:
            c.run("migrate", "db", "--to", "host-3")
        c.run("vm", "write", "db", 7, 42)

        sound = c.via(c.flag("controller-0", "--listen"))
        for name in () if CONTROL else ("controller-1", "controller-2"):
            paused.enter_context(c.frozen(c.program(name)["pid"]))
        c.lose_store_and_restore(c.top + "/backup")
        restored = time.monotonic()
        command = ("vm", "create", "db", *SMALL) if NAME else ("vm", "recover", "db")
        accepted = c.accepts_before_up("host-3", command, *sound)
        print(f"accepted: {accepted}, after {time.monotonic() - restored:.1f} s")
        return c.runs_twice("db", 3 if accepted else 0)


finish(lambda: any(trial() for _ in range(10)))
