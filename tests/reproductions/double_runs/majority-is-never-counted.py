"""Three controllers each reach the store and serve a third of the hosts, but cannot reach each other. One of them restarts. Every
host is attached and listed as up, yet no controller ever counts a majority, so a VM whose process dies stays down. Baton blames hosts
that are away or an unproven rollback; there is neither. With --control the controllers can reach each other."""

import os
import signal
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL

HOSTS = 3


def main():
    with Fleet("--hosts", HOSTS, "--controller-count", HOSTS) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        addresses = c.state()["controllers"]
        wires = [Wire(address) for address in addresses]  # What each controller tells the others to call.
        for i in range(HOSTS):
            if not CONTROL:
                wires[i].cut()
            c.set_flag(f"controller-{i}", "--advertise", wires[i].address)
            c.restart(f"controller-{i}")
        time.sleep(3)
        for i in range(HOSTS):
            c.set_flag(f"host-{i}", "--controllers", addresses[i])
            c.restart(f"host-{i}")
        assert wait(lambda: c.serves("db", 1, 111), 30)
        c.restart("controller-2")
        time.sleep(3)
        assert wait(lambda: c.serves("db", 1, 111), 30)

        c.stop("host-0")  # An agent that has held the VM would need no majority.
        os.kill(c.vm_pid("host-0", "db"), signal.SIGKILL)
        c.start("host-0")
        time.sleep(1)
        resumed = wait(lambda: c.serves("db", 1, 111), 30)
        for command in (("host", "list"), ("cluster", "show"), ("vm", "list")):
            c.say(*command)
        return not resumed


finish(main)
