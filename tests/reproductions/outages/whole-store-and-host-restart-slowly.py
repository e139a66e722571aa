"""Every member of a store of 200 MiB loses power, and so does a VM's host. The VM should answer within 3 s of their start. But its
recovery waits until one member has checked its database and founded the store again, and another has copied it. The network
carries 400 Mbit/s, so that the copy alone takes too long on any machine."""

import os
import time

from rig.cluster import pb, wait
from rig.data_path import in_own_network, sh
from rig.site_events import SMALL
from rig.store_members import MEMBERS, Stores


def main():
    with Stores("--hosts", 3, "--store-members", 3) as c:
        c.run("vm", "create", "db", "--count", 1, "--on", "host-0", *SMALL)
        c.await_members()
        for i in range(200):
            put = pb(f1=b"/ballast/%d" % i, f2=os.urandom(1 << 20))
            assert wait(lambda: c.store_call(c.addresses()[0], "KV/Put", put, timeout=30), 60), "cannot fill the store"
        c.confirmed_write("host-0", "db-0", 1, 7, seconds=60)
        c.cut_power(*MEMBERS)
        c.power_off("host-0")
        sh(*"tc qdisc add dev lo root tbf rate 400mbit burst 256kb latency 50ms".split())
        c.start(*MEMBERS, "host-0")
        began = time.monotonic()
        wait(lambda: c.guest("host-0/run", "db-0", "read 1") == "ok 7", 30)
        took = time.monotonic() - began
        print(f"waited {took:.1f} s for the VM to answer")
        return took > 3


in_own_network(main)
