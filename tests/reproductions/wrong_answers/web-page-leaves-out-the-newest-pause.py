"""docs/monitoring.md: the web page has "the pauses of the last 1,000 migrations". It takes the last to begin, not the last to end. A handover is in doubt
while 1,000 other migrations complete, as in any large drain, and is then settled by a fence. Its pause is the newest and by far the longest, and
BatonPauseOverBudget fires, but the page never has it. With --control, only 100 others complete."""

import json
import ssl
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
    with Fleet("--hosts", 4, "--slots", 50) as c:
        c.allow_holding("host-1")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "create", "small", "--count", 50, "--on", "host-2", "--memory", "256KiB")
        c.run("host", "cordon", "host-0", "--reason", "it is being emptied")
        with c.handover_held("db", "host-1"):
            c.power_off("host-1")
            c.await_host("host-1", "UNREACHABLE")
            for host in ("host-2", "host-3") * (1 if CONTROL else 10):
                c.run("drain", host, "--parallel", 6, "--at-once")
                c.run("host", "undrain", host)
            c.run("host", "fence", "host-1", "--powered-off", *c.run_of("host-1"))
        c.say("migration", "watch", "db")
        assert wait(lambda: int(c.json("migration", "show", "db")["tally"]["pause_us"]) > 1e6, 10)
        migration, pauses = c.json("migration", "show", "db"), pauses_on_the_page(c)
        longest = max(pause["pause_us"] for pause in pauses)
        print(
            f"db stood still for {migration['tally']['pause_us']} us; the longest of the page's {len(pauses)} is {longest}"
        )
        return migration["name"] not in [pause["name"] for pause in pauses]


finish(main)
