"""The way from the controllers to the store's leader goes dark for 2 s in every 5, while the other two members stay in reach. A
host then loses its power for good. It is listed as up for as long as that goes on, so the operator's true fence is never written,
and its VM stays down beside two empty hosts. With --control that way stays dark. Needs python3-grpcio."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL
from rig.stalling_relay import Relay
from rig.store_members import MEMBERS, Stores

PATIENCE_S = 45
CONTROLLERS = ["controller-0", "controller-1", "controller-2"]


class Site(Fleet, Stores):
    pass


def main():
    with Site("--hosts", 3, "--controller-count", 3, "--store-members", 3) as c:
        c.await_members()
        leader = next(i for i, member in enumerate(MEMBERS) if c.status(member)["leads"])
        addresses = c.addresses()
        relay = Relay(addresses[leader])
        addresses[leader] = relay.address
        for controller in CONTROLLERS:
            c.set_flag(controller, "--store", ",".join(addresses))
            c.restart(controller)
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        run = c.run_of("host-0")
        relay.stall()
        c.power_off("host-0")
        fence = c.in_background("--timeout", "2m", "host", "fence", "host-0", "--powered-off", *run)
        end = time.monotonic() + PATIENCE_S
        while not wait(lambda: fence.poll() is not None, 2) and time.monotonic() < end:
            if not CONTROL:
                relay.heal()
                time.sleep(3)
                relay.stall()
        status = fence.poll()
        relay.heal()
        print("the hosts:", c.hosts(), "; the fence:", "still waits" if status is None else status)
        return status != 0 or not wait(lambda: c.serves("db", 1, 111), 20)


finish(main)
