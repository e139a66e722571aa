"""A destination stalls for over two seconds in the handover, and then runs the VM. Meanwhile the source's agent is restarted. The migration
completes with no pause in its record, and `baton_pauses_over_budget_total` stays 0. With --short the destination does not stall, but
the source's agent is away for as long: no long pause may be reported then. With --control, the source's agent is left alone."""

import os
import signal
import sys
import time
import urllib.request

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

SHORT = "--short" in sys.argv


def is_counted(c):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = opener.open(f"http://{c.flag('controller-0', '--metrics')}/metrics").read()
    return b"\nbaton_pauses_over_budget_total 1\n" in metrics


def main():
    with Fleet("--hosts", 3) as c:
        c.allow_holding("host-1")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        with c.handover_held("db", "host-1"):
            if not CONTROL:
                os.kill(c.program("host-0")["pid"], signal.SIGKILL)
            time.sleep(0 if SHORT else 2.5)
        assert wait(lambda: c.runners("db") == ["host-1"], 20)
        time.sleep(5)
        if not CONTROL:
            c.start("host-0")
        pause_us = lambda: int(c.json("migration", "show", "db").get("tally", {}).get("pause_us", 0))
        wait(pause_us, 20)
        c.say("migration", "watch", "db")
        print("the pause in the record, in microseconds:", pause_us())
        if SHORT:
            return not 0 < pause_us() < 2e6
        # The time for which the source was away after that is no part of it.
        return not (2.5e6 <= pause_us() < 7.5e6 and wait(lambda: is_counted(c), 10))


finish(main)
