"""One report in a host's heartbeat is over a bound. That should fail the report alone, but the controller ends the host's whole
stream, with the writes of all its VMs. No honest agent is known to send one. With --control, the report is within bounds.
Needs python3-grpcio."""

import sys

from rig.cluster import finish, pb, wait
from rig.site_events import Site
from rig.wire_tricks import TakenOver


def main():
    with Site("--hosts", 1) as c:
        c.stop("host-0")
        host = TakenOver(c, "host-0")
        host.out.put(pb(f2=pb(f2=pb(f1="x" * (10 if "--control" in sys.argv else 2000)))))
        refused = lambda: host.call.done() and host.call.code().name == "INVALID_ARGUMENT"
        return wait(refused, 3 if "--control" in sys.argv else 20)


finish(main)
