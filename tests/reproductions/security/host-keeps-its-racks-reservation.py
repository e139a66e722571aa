"""A host that was taken over is the source of one migration, and arms its record, so that no deadline ends the attempt. It asks for
its rack's bandwidth reservation and never gives that up. Long after the migration's deadline the controller still grants it, so
the rack's other hosts are told to give way, and none of them can have a reservation. With --control, it gives it up in time.
Needs python3-grpcio."""

import sys
import time

from rig.cluster import finish, pb, unpb, wait
from rig.site_events import SMALL, Site
from rig.wire_tricks import TakenOver


class Liar(TakenOver):
    granted = False

    def on_message(self, message):
        if 3 in message:  # A heartbeat, with its allowance.
            self.granted = 3 in unpb(unpb(message[3]).get(14, b""))


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "own", "--on", "host-0", *SMALL)
        c.power_off("host-0")
        liar = Liar(c, "host-0")
        liar.say_it_runs("own")
        c.run("migrate", "own", "--to", "host-1", "--deadline", "10s", "--no-wait")
        liar.change("own", f1=1, f2=liar.attempt("own")[0])  # ARM.
        liar.extra = pb(f15=pb(f1=1 << 30, f2=3, f4=1))
        assert wait(lambda: liar.granted, 10), "it was never granted the reservation"
        if "--control" in sys.argv:
            liar.extra = pb(f15=pb(f1=1 << 30, f2=3))
        time.sleep(30)
        print("20 s after its deadline, it has the reservation:", liar.granted)
        return liar.granted


finish(main)
