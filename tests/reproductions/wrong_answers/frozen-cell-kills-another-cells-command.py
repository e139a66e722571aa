"""One cell stops answering, and a worker kills a command that is running in another, sound cell, since it has not renewed its lease.
zones.md: "a dead or restored one stops no other", and a rollout "goes on in the others".

Trigger: cell-1's controller freezes, and one of cell-0's two commands then ends. Before it reports that, the worker waits for every
cell, and renews nothing meanwhile. That takes 4 s, or 15 with a long --timeout. With --control the controller freezes just the same, but
no command ends until the worker has found it silent."""

import os
import signal
import time

from rig.workers import CONTROL, PATCH, SMALL, Zone
from rig.cluster import finish, wait


def main():
    with Zone() as zone:
        zone.run("vm", "create", "later", "--on", "host-1", *SMALL, "--notice", "1h")
        hosts = ("host-0", "host-2", "host-1")
        zone.background(
            "--timeout", "1m", "rollout", "start", "k", *hosts, "--max-hosts", 3, "--lease-time", "15s", "--exec", PATCH
        )
        assert wait(lambda: len(zone.begun()) == 2, 60)
        frozen = zone.cells[1].program("controller-0")["pid"]
        os.kill(frozen, signal.SIGSTOP)
        try:
            time.sleep(20 if CONTROL else 0.5)
            zone.end("host-0")
            time.sleep(20)
            zone.end("host-2")
            wait(lambda: "host-2" in zone.ended(), 5)
        finally:
            os.kill(frozen, signal.SIGCONT)
        print("Commands began on", zone.begun(), "and ran to their ends on", zone.ended())
        return zone.begun().count("host-2") != 1 or "host-2" not in zone.ended()


finish(main)
