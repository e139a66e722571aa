"""Every host of a rollout has a VM with 60 s of notice. A host's maintenance takes 2 s.

The wait, which all hosts have served together, is taken for the first host's work. So after that host the time left is about 5 minutes,
where it is about 13 s; with a day's notice and 40 hosts it would be 39 days. baton_rollout_standstill_seconds also leaps from 0 to the whole
wait, so BatonRolloutStuck fires if the first host takes 15 minutes. With --control no VM asks for notice.
"""

import re
import sys
import time
import urllib.request

from rig.cluster import finish
from support.cluster import SMALL, Cluster


def shows():
    with Cluster("--hosts", "7") as cluster:
        hosts = [f"host-{number}" for number in range(6)]
        for host in hosts:
            cluster.run(
                "vm",
                "create",
                f"of-{host}",
                "--on",
                host,
                *SMALL,
                *([] if "--control" in sys.argv else ["--notice", "60s"]),
            )
        cluster.run("rollout", "start", "r", *hosts)
        forecasts, standstill = [], 0
        with cluster.background("rollout", "work", "r", "--exec", "sleep 2") as worker:
            while worker.poll() is None:
                forecasts.append((cluster.json("rollout", "show", "r").get("seconds_left", 0), time.monotonic()))
                page = (
                    urllib.request.urlopen(f"http://{cluster.flag('controller-0', '--metrics')}/metrics")
                    .read()
                    .decode()
                )
                standstill = max(standstill, float(re.search(r"^baton_rollout_standstill_seconds (.*)", page, re.M)[1]))
                time.sleep(0.5)
        said, at = max(forecasts)
        took = time.monotonic() - at
        print(f"It said that {said:.0f} s were left, and took {took:.0f} s. The standstill reached {standstill:.0f} s")
        return said > 5 * took or standstill > 50


finish(shows)
