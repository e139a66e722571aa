"""With --max-hosts 2, one host is begun and then waits days for a window, while all the others wait for 45 s of notice.

When the notice ends a host is out, so ends_of_waits() records nothing. The standstill leaps from 0 to the whole wait, and the wait is taken
for the pace. With --control no host waits for a window.
"""

import re
import sys
import time
import urllib.request

from rig.cluster import finish
from support.cluster import SMALL, Cluster


def shows():
    with Cluster("--hosts", "4") as cluster:
        for vm, opens_in in () if "--control" in sys.argv else (("a", -600), ("b", 3 * 86400)):
            opens = time.strftime("%a %H:%M", time.gmtime(time.time() + opens_in))
            cluster.run("vm", "create", vm, "--on", "host-0", *SMALL, "--window", opens, "--window-length", "1h")
        for host in ("host-1", "host-2") + (("host-0",) if "--control" in sys.argv else ()):
            cluster.run("vm", "create", f"of-{host}", "--on", host, *SMALL, "--notice", "45s")
        cluster.run("rollout", "start", "r", "host-0", "host-1", "host-2", "--max-hosts", "2")
        seen = []
        for _ in range(11):
            time.sleep(5)
            page = urllib.request.urlopen(f"http://{cluster.flag('controller-0', '--metrics')}/metrics").read().decode()
            seen.append(float(re.search(r"^baton_rollout_standstill_seconds (.*)", page, re.M)[1]))
        print("baton_rollout_standstill_seconds, every 5 s:", seen)
        # Even the control shows the whole wait for the instant before a host is begun.
        return seen[-1] > 40


finish(shows)
