"""A destination loses its power during the handover, and is back some seconds later. Meanwhile the source's agent is restarted. The
guest stands still for all that time, and a second attempt then moves it. The command line says that it "paused for 2 ms of the 300 ms
allowed", and `baton_pauses_over_budget_total` stays 0. With --control, the source's agent is left alone, and both are true."""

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
        if not CONTROL:
            c.restart_agent("host-0")
        time.sleep(2)
        assert not c.runners("db")
        if os.path.exists(point := c.points + "/destination-handover"):
            os.unlink(point)
        c.start("host-1")
        c.say("migration", "watch", "db")
        counted = wait(lambda: is_counted(c), 10)
        print("counted as over its budget:", counted)
        return not counted


finish(main)
