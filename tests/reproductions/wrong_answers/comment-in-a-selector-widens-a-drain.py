"""Two hosts are labelled 'hall=East # 1' and 'hall=East # 2' on the command line, and the operator drains --label 'hall=East # 2'.

A '#' by itself now begins a comment even in a quoted argument, with no warning, so both hosts are drained. It used to drain one.
To refuse the label would be right too. With --control the values are 'East #1' and 'East #2'.
"""

import sys

from rig.cluster import finish
from support.cluster import SMALL, Cluster


def shows():
    hall = "hall=East #%d" if "--control" in sys.argv else "hall=East # %d"
    with Cluster("--hosts", "3") as cluster:
        for number in (1, 2):
            if cluster.run("host", "label", f"host-{number}", "--set", hall % number, status=None).returncode == 2:
                return False
            cluster.run("vm", "create", f"vm-{number}", "--on", f"host-{number}", *SMALL)
        print(cluster.run("drain", "--label", hall % 2, status=None).stdout)
        return cluster.host_of("vm-1") != "host-1"


finish(shows)
