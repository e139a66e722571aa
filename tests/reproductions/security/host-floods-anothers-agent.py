"""Any host may open links to any other, with no migration between them, and each connection may send headers of 2 MiB as fast as
it likes. A header of a million empty elements takes 64 MiB once parsed, and is parsed before anyone asks whether it belongs to an
attempt. So one host's certificate, with 40 of the 136 connections that it may have, makes an unrelated host's agent use
gigabytes and stall for seconds: its guests' writes wait, and a migration to it from a third host fails. With --control, the
links are opened and only pinged. Needs about 3 GiB of free memory."""

import contextlib
import sys
import threading
import time

from rig.cluster import alive, finish, pb
from rig.site_events import SMALL, Site
from rig.wire_tricks import Link, MiB, Writer, status_of


def main():
    control = "--control" in sys.argv
    frame = pb(f5=b"") if control else pb(f13=pb(f1=b"") * (MiB - 10))  # Ping, or Loading.
    until = time.monotonic() + 90

    def flood(link):
        with contextlib.suppress(OSError):
            link.socket.settimeout(30)
            while time.monotonic() < until:
                link.send(frame)
                time.sleep(0.2 if control else 0)

    with Site("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-1", *SMALL)
        c.run("vm", "create", "web", "--on", "host-2", *SMALL)
        agent, address, writer = c.program("host-1")["pid"], c.flag("host-1", "--listen"), Writer(c, "host-1", "db")
        time.sleep(2)
        before = status_of(agent, "VmHWM") >> 10
        print(f"before: host-1's agent has used {before} MiB, and a guest's write waits {writer.worst()} s at most")
        links = []
        with contextlib.suppress(OSError, AssertionError):  # It would be right to refuse them.
            for _ in range(8):
                links.append(first := Link(c, "host-0", "host-1", address))
                links += [Link(c, "host-0", "host-1", address, first.token, channel) for channel in range(1, 5)]
        for link in links:
            threading.Thread(target=flood, args=(link,), daemon=True).start()
        time.sleep(5)
        moved = c.say("migrate", "web", "--to", "host-1", "--deadline", "15s")
        after, waited, until = status_of(agent, "VmHWM") >> 10, writer.worst(), 0
        print(f"with {len(links)} connections from host-0: it has used {after} MiB, and a write waited {waited} s")
        return not alive(agent) or after - before > 512 or not moved or moved.returncode != 0


finish(main)
