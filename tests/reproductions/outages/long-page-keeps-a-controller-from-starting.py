"""The store holds 10,000 receipts, and a controller reaches it over a link of 10 Mbit/s, which is ample while it runs. The controller is restarted,
and never serves again. The answer to its probe waits behind the first page of its listing, so after 1.5 s it changes to a new connection, and begins the
listing again. No call is answered, and no guest's write is confirmed. With --control the link is ten times as fast. Needs root, for a network
namespace, and python3-grpcio."""

import os

from rig.cluster import pb, wait
from rig.data_path import in_own_network, sh
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")


def add_receipts(c, count):
    """A script deletes VMs that are gone. Each refusal is kept under its key for a day."""
    with c.channel("operator-local") as channel:
        delete = channel.unary_unary("/baton.v1.Baton/DeleteVm")
        for first in range(0, count, 1000):
            keys = (f"{i:036}" for i in range(first, first + 1000))
            calls = [delete.future(pb(f1="vm-" + key, f2=key, f50="none"), timeout=60) for key in keys]
            assert all(call.code().name == "NOT_FOUND" for call in calls)


def slow_down_answers_from(address, rate):
    sh(*"tc qdisc add dev lo root handle 1: htb".split())
    sh(*"tc class add dev lo parent 1: classid 1:1 htb rate 100gbit quantum 60000".split())
    sh(*f"tc qdisc add dev lo parent 1:1 tbf rate {rate} burst 128k latency 20ms".split())
    sh(*f"tc filter add dev lo parent 1: u32 match ip sport {address.split(':')[1]} 0xffff flowid 1:1".split())


def main():
    with Fleet("--hosts", 1) as c:
        c.run("vm", "create", "db", *SMALL)
        c.run("vm", "write", "db", 1, 7)
        add_receipts(c, 10_000)
        slow_down_answers_from(c.flag("controller-0", "--store"), "100mbit" if CONTROL else "10mbit")
        assert wait(lambda: c.serves("db", 1, 7), 20), "the link is too slow even for a controller that runs"
        c.restart("controller-0")
        served = wait(lambda: c.serves("db", 1, 7), 40)
        print("served:", served, "| connections to the store:", len(c.log("controller-0", "using a store member")))
        return not served


in_own_network(main)
