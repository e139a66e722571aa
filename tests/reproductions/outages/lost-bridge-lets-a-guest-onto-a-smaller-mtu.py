"""A guest that uses jumbo frames moves to a bridge with an MTU of 1500 if its own host's bridge is gone.

Trigger: host-0's bridge (9000) is deleted, `vm show` says that the guest has no network, and the operator moves it off.
host-1 has 1500, and host-2 has 9000.

What happens: the host's level is now 0, so the guest needs nothing. It lands on host-1, with no note, and its large frames are dropped.

What should: "A running guest no longer moves to a bridge with a smaller MTU". Its tap still knows the 9000.

With --control the bridge stays.
"""

import subprocess
import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, PATIENT
from rig.split_hosts import on, say, split_cluster
from support.bridges import ip, shell
from support.real_guests import Guest


def shows():
    with split_cluster([9000, 1500, 9000]) as (cluster, _, _):
        ip("link set uplink mtu 9000", "address add 192.0.2.9/24 dev switch")
        guest = Guest(cluster, "web", "--nic", "br0", settings="address=192.0.2.2/24")
        guest.stat()
        shell(guest, "ip link set eth0 mtu 9000")

        def answers(size):
            ping = ["busybox", "ping", "-c", "3", "-W", "5", "-s", str(size), "192.0.2.2"]
            return subprocess.run(ping, capture_output=True).returncode == 0

        assert answers(8000)
        if not CONTROL:
            on("host-0", "link delete br0")
        time.sleep(5)
        say(cluster, "drain", "host-0", *PATIENT)
        say(cluster, "vm", "list")
        small, large = answers(56), answers(8000)
        print(f"It answers small pings: {small}; large ones: {large}.")
        return cluster.host_of("web") == "host-1" and not large


finish(shows)
