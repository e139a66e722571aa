"""A host that was taken over is the source of one migration, so its frames for that attempt are charged to no budget. It asks
for a turn to pause as fast as it can, and the destination's agent passes each request on to the arriving VM's process.
With --control, it asks five times a second. Needs python3-grpcio."""

import contextlib
import struct
import sys
import threading
import time

from rig.cluster import alive, finish, pb
from rig.site_events import SMALL, Site
from rig.wire_tricks import Link, TakenOver, Writer, status_of


def main():
    control = "--control" in sys.argv
    with Site("--hosts", 3) as c:
        for vm, host in ("own", "host-0"), ("db", "host-1"), ("web", "host-2"):
            c.run("vm", "create", vm, "--on", host, *SMALL)
        c.power_off("host-0")
        liar = TakenOver(c, "host-0")
        liar.say_it_runs("own")
        c.run("migrate", "own", "--to", "host-1", "--deadline", "10m", "--no-wait")
        attempt, destination, address = liar.attempt("own")
        link = Link(c, "host-0", destination, address)
        header = link.offer("own", attempt) + pb(f14=pb(f1=1, f2=1000, f3=1000))
        frames = (struct.pack(">II", len(header), 0) + header) * (1 if control else 10_000)
        agent, writer = c.program("host-1")["pid"], Writer(c, "host-1", "db")
        before, done, sent = status_of(agent, "VmHWM") >> 10, threading.Event(), []

        def flood():
            with contextlib.suppress(OSError):
                link.socket.settimeout(60)
                while not done.wait(0.2 if control else 0):
                    link.socket.sendall(frames)
                    sent.append(len(frames))

        threading.Thread(target=flood, daemon=True).start()
        time.sleep(20)
        moved = c.say("migrate", "web", "--to", "host-1", "--deadline", "20s")
        after, waited = status_of(agent, "VmHWM") >> 10, writer.worst()
        done.set()
        print(f"it sent {sum(sent) >> 10} KiB of requests")
        print(f"host-1's agent went from {before} MiB to {after} MiB, and a write waited {waited} s")
        return not alive(agent) or after - before > 64 or not moved or moved.returncode != 0


finish(main)
