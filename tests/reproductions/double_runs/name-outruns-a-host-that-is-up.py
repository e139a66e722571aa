"""docs/limits.md: a name can be given out again if a host that joined after the backup "stays away". This one does not stay
away: its agent runs throughout. `db` was created there since the backup. Just after the restore, a script that keeps
`db` in being gives `vm create db`. That waits only for the hosts in the backup, and so starts a second `db`. Since it
is a race, it is tried on several clusters. With --control, the command is given three seconds later."""

import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def trial():
    with Fleet("--hosts", 3) as c:
        c.backup("backup")
        c.add_host("host-3")
        c.run("vm", "create", "db", *SMALL, "--on", "host-3")
        c.run("vm", "write", "db", 7, 42)

        c.restore("backup")
        time.sleep(3 if CONTROL else 0)
        c.say("vm", "create", "db", *SMALL)
        return c.runs_twice("db", 1)


finish(lambda: any(trial() for _ in range(6)))
