"""docs/runbook.md: scripts that share a certificate "should each lift only their own cordon, with `baton host undrain --drain DRAIN`".
Two drain a host. One has no name for its drain, as when its command failed, and gives `--drain ""`. That lifts the other's cordon
too, and exits with 0, so a VM is placed on a host that is about to be rebooted. With --control it gives the name."""

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("drain", "host-0", "--reason", "the other script reboots it")
        own = c.json("drain", "host-0")["name"]
        c.say("host", "undrain", "host-0", "--drain", own if CONTROL else "")
        return c.say("vm", "create", "db", "--on", "host-0", *SMALL).returncode == 0


finish(main)
