"""One report in each of a host's heartbeats is over a bound, and so is one of its changes. Each should fail alone, with a reason,
but the controller ends the host's whole stream, with the writes of all its VMs. No honest agent is known to send one. With
--control, both are within bounds. Needs python3-grpcio."""

import sys
import time

from rig.cluster import finish, pb, wait
from rig.site_events import Site
from rig.wire_tricks import TakenOver

CONTROL = "--control" in sys.argv
REFUSED = 200


class Host(TakenOver):
    reasons = b""

    def on_message(self, message):
        self.reasons += message.get(REFUSED, b"")


def main():
    with Site("--hosts", 1) as c:
        c.stop("host-0")
        host = Host(c, "host-0")
        name = "x" * (10 if CONTROL else 2000)
        host.extra = pb(f2=pb(f1=name))
        host.out.put(pb(f3=pb(f1=name)))
        # For longer than a host may be silent.
        time.sleep(5)
        if host.call.done():
            return True
        assert CONTROL or wait(lambda: b"VmReport.vm" in host.reasons and b"ChangeRequest.vm" in host.reasons, 20)
        host.change("db", f1=0)
        return host.call.done()


finish(main)
