"""An operator lengthens a migration's deadline while its destination is cut off from the controller. The source asks for its
turn to pause after the old deadline, and the destination forgets the request without a word. The source never asks again.
So long after the cut has healed, an easy VM waits "for its turn", until the new deadline fails it. With --control the
destination is not cut off."""

import sys
import time

from rig.cluster import finish, wait
from rig.migration_probe import Lab, outcome
from rig.stalling_relay import Relay

# Its state regrows for 9 s, and after that nothing stands in the way.
VM = """memory_mib = 4
[[vms.devices]]
initial_mib = 0.1
load_ms = 200
[[vms.devices.regrow]]
mib = 0.1
every_ms = 190
times = 47
driven_by = "device"
"""


def main():
    with Lab("--hosts", 2) as c:
        relay = Relay(c.flag("controller-0", "--listen"))
        c.set_flag("host-1", "--controllers", relay.address)
        c.restart_agent("host-1")
        vm = c.create("db", "host-0", VM)
        name = c.begin(vm, "--deadline", "8s", "--max-throttle", 0)
        assert wait(lambda: c.stat("host-0", vm).get("tracking"), 10)
        time.sleep(1.5)
        if "--control" not in sys.argv:
            relay.stall()
        c.run("migration", "set", name, "--deadline", "50s")
        time.sleep(11)
        relay.heal()
        c.await_host("host-1", "UP")
        print("15 s after the heal:", outcome(c.await_end(name, 15)))
        migration = c.await_end(name, 40)
        print("in the end:", outcome(migration))
        return migration["state"] != "COMPLETED"


finish(main)
