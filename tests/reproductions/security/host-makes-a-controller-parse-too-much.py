"""A host that was taken over sends one heartbeat of 4 MiB, which is within its limit. It is made of reports that take a few bytes
each on the wire, and hundreds once parsed, and the controller parses it whole before it counts them. With --control, the same
4 MiB are one long text. Needs python3-grpcio."""

import sys
import time

from rig.cluster import alive, finish, pb
from rig.site_events import Site
from rig.wire_tricks import MiB, TakenOver, status_of


def main():
    with Site("--hosts", 2) as c:
        c.stop("host-0")
        controller, liar = c.program("controller-0")["pid"], TakenOver(c, "host-0")
        before = status_of(controller, "VmHWM") >> 10
        report = pb(f2=pb(f4=pb(f11=b"")))
        control = "--control" in sys.argv
        liar.out.put(pb(f2=pb(f2=pb(f3="x" * (4 * MiB - 100))) if control else report * (4 * MiB // len(report) - 10)))
        time.sleep(10)
        after = status_of(controller, "VmHWM") >> 10
        print(f"the most memory that the controller has used rose from {before} MiB to {after} MiB")
        return not alive(controller) or after - before > 128


finish(main)
