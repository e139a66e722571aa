"""Once a real guest has been migrated, its QEMU crashes as soon as the guest resets a network card.

Trigger: one ordinary migration, with no fault. Any time later the guest unbinds its NIC's driver, as `rmmod`, a
driver's upgrade or DPDK does. With --poweroff it switches itself off instead, which resets the NIC too.

What happens: QEMU ends with SIGSEGV. The guest loses its memory, and boots again; so does one that switched itself off.

What should: a guest that moved has the device state that it had (promises.md 2), and "a guest that switches itself off
is `stopped`" (real-guests.md).

With --control the guest is not migrated.
"""

import sys

from rig.cluster import finish
from rig.qemu_guests import CONTROL, PATIENT, cluster_with_images
from support.cluster import eventually
from support.real_guests import Guest, own_network

UNBIND = "cd /sys/bus/virtio/drivers/virtio_net && echo virtio[0-9]* >unbind && echo write 1 7 | nc 127.0.0.1 7"


def shows():
    with own_network("br0", "192.0.2.1/24"), cluster_with_images("--bridge", "br0") as (cluster, _):
        guest = Guest(cluster, "db", "--nic", "br0", settings="address=192.0.2.2/24")
        boot = guest.stat().boot
        if not CONTROL:
            cluster.run("migrate", "db", "--to", "host-1", *PATIENT)
        assert guest.stat().boot == boot

        def restarted():
            return guest.shown().get("started_from") == "restart"

        if "--poweroff" in sys.argv:
            cluster.run("vm", "console", "db", input="poweroff -f\n", status=None)
            eventually(lambda: restarted() or guest.shown()["state"] == "STOPPED", "the guest to switch itself off")
        else:
            cluster.run("vm", "console", "db", input=f"{UNBIND}\n", status=None)
            eventually(lambda: restarted() or guest.ask("read 1") == "ok 7", "the guest to unbind the driver")
        print(cluster.run("vm", "show", "db").stdout)
        return restarted()


finish(shows)
