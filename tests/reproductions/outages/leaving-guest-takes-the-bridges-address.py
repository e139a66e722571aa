"""On a bridge made as in real-guests.md, a move cuts the guest off from the host's address on that bridge.

The bridge has an IP address, no uplink, and no MAC address of its own, so it takes that of the guest's tap. The guest
pings the host, and is then migrated. Its tap goes, and it sends to the old address until its ARP entry fails.
With --control the bridge has a fixed MAC address.
"""

import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, PATIENT, cluster_with_images
from support.bridges import ip, shell
from support.real_guests import Guest, own_network


def main():
    with own_network("unused", "198.51.100.1/24"):
        ip(f"link add br0 {'address 02:00:00:00:00:01' * CONTROL} up type bridge", "address add 192.0.2.1/24 dev br0")
        with cluster_with_images("--bridge", "br0") as (cluster, _):
            guest = Guest(cluster, "web", "--nic", "br0", settings="address=192.0.2.2/24")
            guest.stat()

            def answered():
                return "1 packets received" in shell(guest, "ping -c 1 -W 1 192.0.2.1")

            assert answered() or answered() or answered()
            cluster.run("migrate", "web", *PATIENT)
            time.sleep(1)
            began, lost = time.monotonic(), 0
            while lost < 90 and not answered():
                lost += 1
            print(f"{lost} pings were lost after the move, over {time.monotonic() - began:.0f} s.")
            return lost >= 5


finish(main)
