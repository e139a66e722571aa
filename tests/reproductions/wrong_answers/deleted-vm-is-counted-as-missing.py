"""After a restore, a missing VM is deleted again, as the runbook says, while another host is away. It is listed as deleting, but still
counted as missing: BatonVmsMissing goes on paging, and it and `baton cluster show` point to a list that is empty. With --control, no host
is away."""

import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.backup("backup")
        c.run("vm", "delete", "db")
        if not CONTROL:
            c.power_off("host-2")
        c.restore("backup")
        c.await_vm("db", "MISSING")
        c.run("vm", "delete", "db", "--no-wait")
        time.sleep(3)
        c.say("cluster", "show")
        c.say("vm", "list")
        return c.json("cluster", "show")["missing_vms"] != len(c.json("vm", "list", "--state", "missing"))


finish(main)
