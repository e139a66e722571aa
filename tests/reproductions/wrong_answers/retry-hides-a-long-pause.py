"""A destination loses its power during the handover, and is back 2 s later. The guest stands still for all that time, and a second
attempt then moves it. The command line says that it "paused for 2 ms of the 300 ms allowed", and `baton_pauses_over_budget_total` stays
0, so BatonPauseOverBudget does not fire. With --control, the host is fenced instead, the migration fails, and both are true."""

import os
import time
import urllib.request

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def is_counted(c):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = opener.open(f"http://{c.flag('controller-0', '--metrics')}/metrics").read()
    return b"\nbaton_pauses_over_budget_total 1\n" in metrics


def main():
    with Fleet("--hosts", 3) as c:
        c.allow_holding("host-1")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        with c.handover_held("db", "host-1"):
            c.power_off("host-1")
        time.sleep(2)
        assert not c.runners("db")
        if CONTROL:
            c.run("host", "fence", "host-1", "--powered-off", *c.run_of("host-1"))
        else:
            if os.path.exists(point := c.points + "/destination-handover"):
                os.unlink(point)
            c.start("host-1")
        c.say("migration", "watch", "db")
        counted = wait(lambda: is_counted(c), 10)
        print("counted as over its budget:", counted)
        return not counted


finish(main)
