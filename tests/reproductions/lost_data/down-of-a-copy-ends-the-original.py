"""docs/cli.md: `baton down` "ends every process that `up` led to, VMs included, and no other", and clusters with different --dir do not
meet. The directory of a running cluster is copied, and the copy is removed with `baton down --dir COPY`. That ends the original's
programs and VMs. With --control, the copy is removed with `rm`."""

import shutil
import subprocess

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", *SMALL)
        subprocess.run(["cp", "-a", c.dir, c.top + "/copy"])
        if CONTROL:
            shutil.rmtree(c.top + "/copy")
        else:
            c.say("down", "--dir", c.top + "/copy")
        print("db runs on", c.runners("db"))
        return not c.runners("db")


finish(main)
