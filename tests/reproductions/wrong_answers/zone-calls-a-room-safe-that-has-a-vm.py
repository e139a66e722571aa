"""In a zone, `baton drain --label` and `host safe-to-reboot --label --wait` both exit with 0 while a host that carries the label is not
cordoned and runs a VM. `safe-to-reboot` exits "with 0 only if all of some hosts are cordoned and known to be empty".
zones.md says that such a host is left out of a drain, and that a worker then exits with 1; these two say nothing.

Trigger: while they wait, a host comes to match in a cell that had no matching host. With --control it is in a cell that had one."""

import time

from rig.workers import CONTROL, SMALL, Zone
from rig.cluster import finish, wait


def main():
    with Zone(3) as zone:
        late = "host-4" if CONTROL else "host-2"
        zone.run("vm", "create", "later", "--on", "host-0", *SMALL, "--notice", "1h")
        zone.run("vm", "create", "db", "--on", late, *SMALL)
        zone.run("host", "label", "host-0", "host-1", "--set", "room=b")
        drain = zone.background("--json", "drain", "--label", "room=b")
        assert wait(lambda: len(zone.json("host", "list", "--cordoned")["items"]) == 2, 30)
        check = zone.background("host", "safe-to-reboot", "--label", "room=b", "--wait", "20s")
        time.sleep(3)
        zone.must("host", "label", late, "--set", "room=b")
        time.sleep(1)
        zone.must("vm", "set", "later", "--clear", "notice")
        statuses = drain.wait(60), check.wait(60)
        print("The drain and the check exited with", statuses)
        zone.say("host", "safe-to-reboot", "--label", "room=b")
        return 0 in statuses and zone.json("vm", "show", "db")["host"] == late


finish(main)
