"""docs/monitoring.md: the web page has "the last 1,000 pauses against their budgets". A destination loses its power during the handover
and is fenced, so the guest stands still for seconds, and the migration fails. BatonPauseOverBudget fires, but the page's list lacks that
pause, and it says "0 over budget". With --control, the destination is only frozen, and the migration completes."""

import json
import ssl
import time
import urllib.request

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def pauses_on_the_page(c):
    page, key = c.json("web")["link"].split("#pass=")
    tls = urllib.request.HTTPSHandler(context=ssl._create_unverified_context())
    request = urllib.request.Request(page + "api/pauses", headers={"Authorization": "Bearer " + key})
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(request))


def main():
    with Fleet("--hosts", 3) as c:
        c.allow_holding("host-1")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        with c.handover_held("db", "host-1"):
            time.sleep(1)
            if not CONTROL:
                c.power_off("host-1")
                c.run("host", "fence", "host-1", "--powered-off", *c.run_of("host-1"))
        c.say("migration", "watch", "db")
        assert wait(lambda: int(c.json("migration", "show", "db")["tally"]["pause_us"]) > 1e6, 10)
        print("the page has", pauses := pauses_on_the_page(c))
        return not pauses


finish(main)
