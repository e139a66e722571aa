"""A destination stalls for over two seconds in the handover, and then runs the VM. The source has lost power meanwhile. The VM is deleted,
and the source is then fenced. The migration never gets the pause that its destination recorded, and `baton_pauses_over_budget_total` stays 0.
With --control the fence comes before the deletion."""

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
        run = c.run_of("host-0")
        with c.handover_held("db", "host-1"):
            c.power_off("host-0")
            time.sleep(2.5)
        assert wait(lambda: c.ask("migration", "show", "db").get("state") == "COMPLETED", 20)
        name = c.json("migration", "show", "db")["name"]
        fence = ("host", "fence", "host-0", "--powered-off", *run)
        delete = ("vm", "delete", "db", "--no-wait")
        for command in (fence, delete) if CONTROL else (delete, fence):
            c.run(*command)
            time.sleep(2)
        pause_us = lambda: int(c.json("migration", "show", name).get("tally", {}).get("pause_us", 0))
        wait(pause_us, 10)
        counted = wait(lambda: is_counted(c), 5)
        c.say("migration", "list")
        print(f"the pause in the record, in microseconds: {pause_us()}; counted as over its budget: {counted}")
        return pause_us() < 2.5e6 or not counted


finish(main)
