"""docs/limits.md: Baton does not know of the VMs on a host that joined after the backup "and stays away". This one does not
stay away: its agent runs throughout. `db` has moved there since the backup. Just after the restore, a script repeats
`vm recover db` until it is accepted. That is as soon as the hosts in the backup have reported, which can be before the
new one has. `db` then runs twice. Since it is a race, it is tried on several clusters. With --control, the script
begins three seconds later. With --removed, the backup has the host as removed."""

import sys
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def trial():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", *SMALL, "--on", "host-0")
        if "--removed" in sys.argv:
            c.add_host("host-3")
            c.stop("host-3")
            assert wait(lambda: c.ask("host", "remove", "host-3"), 30)
            c.backup("backup")
            c.wipe("host-3", "data")
            c.start("host-3")
            c.await_host("host-3", "UP")
        else:
            c.backup("backup")
            c.add_host("host-3")
        c.run("migrate", "db", "--to", "host-3")
        c.run("vm", "write", "db", 7, 42)

        c.lose_store_and_restore(c.top + "/backup")
        restored = time.monotonic()
        time.sleep(3 if CONTROL else 0)
        accepted = wait(lambda: c.ask("vm", "recover", "db"), 4)
        print(f"accepted: {bool(accepted)}, after {time.monotonic() - restored:.1f} s")
        return c.runs_twice("db", 3 if accepted else 0)


finish(lambda: any(trial() for _ in range(6)))
