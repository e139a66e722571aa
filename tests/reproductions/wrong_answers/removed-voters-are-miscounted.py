"""Two voters of three are lost, and are fenced and removed while their VMs have no room elsewhere, as "Hosts are awaited" in the runbook
says. `baton host list` has one host up, and `baton_hosts{state="up"}` says 1.8e19. With --control, they are only fenced."""

import time
import urllib.request

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3, "--slots", 1) as c:
        c.run("vm", "create", "db", "--count", 3, *SMALL)
        lost = "host-0", "host-1"
        for host in lost:
            c.power_off(host)
        for host in lost:
            c.run("host", "fence", host, "--powered-off", *c.run_of(host))
        for host in () if CONTROL else lost:
            c.run("host", "remove", host)
        time.sleep(3)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        metrics = opener.open(f"http://{c.flag('controller-0', '--metrics')}/metrics").read().decode().splitlines()
        print(c.hosts(), [line for line in metrics if line.startswith("baton_hosts{")])
        return 'baton_hosts{state="up"} 1' not in metrics


finish(main)
