"""After a host's bridge is made again, its guests have no network, and Baton neither mends nor mentions that.

The bridge is deleted and created with the same name and uplink, as `ifdown br0; ifup br0` does. The guest's agent is
then restarted too. The guest's tap should be put back.
With --control the bridge is left alone.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.bridges import client_on, ip
from support.cluster import eventually
from support.real_guests import Guest, own_network


def main():
    with (
        own_network("br0", "198.51.100.1/24"),
        client_on("br0", "192.0.2.1/24") as reaches,
        cluster_with_images("--bridge", "br0") as (cluster, _),
    ):
        Guest(cluster, "web", "--nic", "br0", settings="address=192.0.2.2/24")
        eventually(lambda: reaches("192.0.2.2"), "the guest to answer")
        if not CONTROL:
            ip("link delete br0", "link add br0 up type bridge", "link set uplink master br0")
        cluster.restart("host-0")
        cluster.await_state("vm", "web", "RUNNING")

        reached = any(reaches("192.0.2.2") for _ in range(5))
        print(f"The guest answers: {reached}.")
        return not reached


finish(main)
