"""A host that was taken over is the source of one migration. It asks its destination for a turn to pause, and says that the turn
may last for a year. The destination believes it, although the record gives the budget. From then on no VM of any other host
can pause toward that destination: each waits until its deadline and fails. The liar has armed its record, so neither its
deadline nor an operator's cancel ends this. With --control, it asks for an honest turn. Needs python3-grpcio."""

import contextlib
import sys
import threading
import time

from rig.cluster import finish, pb
from rig.site_events import SMALL, Site
from rig.wire_tricks import Link, TakenOver


def main():
    with Site("--hosts", 3) as c:
        c.run("vm", "create", "own", "--on", "host-0", *SMALL)
        c.run("vm", "create", "victim", "--on", "host-2", *SMALL)
        c.power_off("host-0")
        liar = TakenOver(c, "host-0")
        liar.say_it_runs("own")
        name = c.json("migrate", "own", "--to", "host-1", "--deadline", "5s", "--no-wait")["name"]
        attempt, destination, address = liar.attempt("own")
        link = Link(c, "host-0", destination, address)
        about = link.offer("own", attempt)
        liar.change("own", f1=1, f2=attempt)  # ARM.
        microseconds = 300_000 if "--control" in sys.argv else 1 << 45
        link.send(about + pb(f14=pb(f1=1, f2=microseconds, f3=microseconds)))

        def ping():
            with contextlib.suppress(OSError):
                for _ in range(500):
                    link.send(pb(f5=b""))
                    time.sleep(0.2)

        threading.Thread(target=ping, daemon=True).start()
        time.sleep(22)
        c.say("migration", "cancel", name, "--no-wait")
        moved = c.say("migrate", "victim", "--to", "host-1", "--deadline", "15s")
        c.say("migration", "list")
        return not moved or moved.returncode != 0


finish(main)
