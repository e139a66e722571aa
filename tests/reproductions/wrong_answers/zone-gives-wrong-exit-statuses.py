"""In a zone, three commands exit with other statuses than cli.md gives them: `drain resume` of a cancelled drain with 0, not 4;
a list with a revoked certificate with 5, not 6; and `drain set` with too low a cap with 5, not 2. A script takes the first for success,
and repeats the others for ever.

With --control the same commands go to one cell."""

import time
from pathlib import Path

from rig.workers import CONTROL, SMALL, Zone
from rig.cluster import finish


def main():
    with Zone() as zone:
        cell = ("--cell", "cell-0") if CONTROL else ()
        zone.run("vm", "create", "later", "--on", "host-0", *SMALL, "--notice", "1h")
        name = zone.json(*cell, "drain", "host-0", *(() if CONTROL else ("host-1",)), "--no-wait")["name"]
        statuses = [zone.say(*cell, "drain", "set", name, "--cap", "10kbit/s").returncode]
        zone.run(*cell, "drain", "cancel", name)
        statuses.append(zone.say(*cell, "drain", "resume", name).returncode)
        viewers = Path(zone.dir, "viewer.toml")
        viewers.write_text(Path(zone.dir, "zone.toml").read_text().replace("operator-local", "viewer-local"))
        for each in zone.cells:
            each.run("revoke", "viewer:local")
        time.sleep(2)
        statuses.append(zone.say("--zone", viewers, *cell, "host", "list").returncode)
        return statuses != [2, 4, 6]


finish(main)
