"""A destination stalls for over two seconds in the handover, and then runs the VM. The source's agent has died meanwhile. Before it is
back, the VM is moved again. The first migration never gets the pause that its destination recorded, and
`baton_pauses_over_budget_total` stays 0. With --control the VM is left alone until the source's agent is back."""

import os
import signal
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
            os.kill(c.program("host-0")["pid"], signal.SIGKILL)
            time.sleep(2.5)
        assert wait(lambda: c.ask("migration", "show", "db").get("state") == "COMPLETED", 20)
        first = c.json("migration", "show", "db")["name"]
        if not CONTROL:
            c.run("migrate", "db", "--to", "host-2")
        time.sleep(2)
        c.start("host-0")
        pause_us = lambda: int(c.json("migration", "show", first).get("tally", {}).get("pause_us", 0))
        wait(pause_us, 20)
        counted = wait(lambda: is_counted(c), 5)
        c.say("migration", "list")
        print(f"the pause in the record, in microseconds: {pause_us()}; counted as over its budget: {counted}")
        return pause_us() < 2.5e6 or not counted


finish(main)
