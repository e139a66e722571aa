"""Six hosts of seven are cordoned for maintenance, which leaves only three voters, two of them cordoned. Those two are drained,
called safe to reboot, and switched off together. With five hosts of seven up, the next drain fails and no new VM starts. With
--control two hosts stay uncordoned."""

import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

OFF = ("host-1", "host-2")


def main():
    with Fleet("--hosts", 7) as c:
        c.run("vm", "create", "db", "--on", "host-6", *SMALL)
        cordoned = [f"host-{i}" for i in range(1, 7) if not (CONTROL and i == 3)]
        c.run("host", "cordon", *cordoned, "--reason", "maintenance")
        c.run("drain", *OFF)
        time.sleep(2)
        for host in OFF:
            c.power_off(host)
        for host in OFF:
            c.await_host(host, "UNREACHABLE")
        drained = c.say("drain", "host-6", "--deadline", "5s")
        created = c.say("vm", "create", "web", *SMALL, "--timeout", "8s")
        return drained.returncode != 0 or created.returncode != 0


finish(main)
