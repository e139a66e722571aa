"""docs/monitoring.md: `baton_drains_incomplete` counts "drains that left VMs behind, until those hosts are empty or undrained". A drain
is INCOMPLETE since its host runs a VM that a restore has left unrecorded. The gauge says 0, so BatonDrainIncomplete never fires.
With --control, the VM is in the backup, and stays since no other host takes it."""

import urllib.request

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def is_counted(c):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return (
        b"\nbaton_drains_incomplete 1\n" in opener.open(f"http://{c.flag('controller-0', '--metrics')}/metrics").read()
    )


def main():
    with Fleet("--hosts", 2) as c:
        c.run("host", "cordon", "host-1", "--reason", "full")
        c.backup("early")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.backup("late")
        c.restore("late" if CONTROL else "early")
        c.say("drain", "host-0")
        assert c.json("drain", "list")[0]["state"] == "INCOMPLETE" and c.runners("db") == ["host-0"]
        return not wait(lambda: is_counted(c), 10)


finish(main)
