"""docs/cli.md: clusters with different --dir do not meet. A cluster is stopped, and its directory copied, to try something
out. `baton up --dir COPY` starts the programs on the original's disks. A VM that is deleted in the copy is gone from
the original, with its confirmed write. With --control, the copy is not started."""

import subprocess

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        copy = ("--dir", c.top + "/copy")
        c.run("vm", "create", "db", *SMALL)
        c.run("vm", "write", "db", 1, 7)
        c.run("down", "--keep")
        subprocess.run(["cp", "-a", c.dir, c.top + "/copy"])
        try:
            if not CONTROL and c.run(*copy, "up", check=False).returncode == 0:
                c.say(*copy, "vm", "delete", "db")
        finally:
            c.say(*copy, "down")
        c.run("up")
        c.say("vm", "list")
        return not wait(lambda: c.serves("db", 1, 7), 15)


finish(main)
