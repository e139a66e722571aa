"""A zone's drain with no --parallel moves VMs in one cell though another cell has refused the start, and the command has failed.
zones.md: "Nothing begins until every cell has accepted the start".

Trigger: `baton drain --label room=b`, where that is every host of one cell, which refuses it for want of --force.
With --control the drain has --parallel 10, and nothing moves."""

import json

from rig.workers import CONTROL, SMALL, Zone
from rig.cluster import finish, wait


def main():
    with Zone() as zone:
        zone.run("vm", "create", "web", "--count", 3, "--on", "host-0", *SMALL)
        zone.run("host", "label", "host-0", "host-1", "host-3", "host-5", "--set", "room=b")
        done = zone.say("drain", "--label", "room=b", *(("--parallel", 10) if CONTROL else ()))
        assert done.returncode != 0 and "--force" in done.stderr
        migrations = lambda: json.loads(zone.run("--json", "--cell", "cell-0", "migration", "list").stdout)
        wait(lambda: sum(each["state"] == "COMPLETED" for each in migrations()) == 3, 10)
        zone.say("migration", "list")
        zone.say("drain", "list")
        return bool(migrations())


finish(main)
