"""docs/limits.md: Baton does not know of the VMs on a host that joined after the backup "and stays away". This one does not
stay away: its agent runs and calls throughout. `db` has moved there since the backup. One controller of three is paused
during the restore, and each call to it costs the agent seconds. Meanwhile the others' 4 s run out, a script's
`vm recover db` is accepted, and `db` runs twice. Agents choose a controller at random, so it is tried on several
clusters. With --control, no controller is paused."""

import contextlib
import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def trial():
    with Fleet("--hosts", 3, "--controller-count", 3) as c:
        c.run("vm", "create", "db", *SMALL, "--on", "host-0")
        c.backup("backup")
        c.add_host("host-3")
        c.run("migrate", "db", "--to", "host-3")
        c.run("vm", "write", "db", 7, 42)

        sound = c.via(c.flag("controller-0", "--listen"))
        with contextlib.nullcontext() if CONTROL else c.frozen(c.program("controller-2")["pid"]):
            c.lose_store_and_restore(c.top + "/backup")
            restored = time.monotonic()
            accepted = c.accepts_before_up("host-3", ("vm", "recover", "db"), *sound)
            print(f"accepted: {bool(accepted)}, after {time.monotonic() - restored:.1f} s")
            return c.runs_twice("db", 3 if accepted else 0)


finish(lambda: any(trial() for _ in range(12)))
