"""A host that was taken over is the destination of 60 of an honest host's VMs, as it may be in a drain. It waits until all are
offered, and aborts each with an explanation of 2 MiB. The honest agent passes each explanation on to its controller whole.
Together they are more than it lets itself queue, so it drops its own stream; and does so again each time that it attaches.
That goes on long after the liar is revoked. With --control, the explanations are short.
Needs python3-grpcio."""

import contextlib
import socket
import sys
import threading
import time

from rig.cluster import finish, pb, wait
from rig.site_events import SMALL, Site
from rig.wire_tricks import Answered, MiB, TakenOver, Writer, serve

VMS = 60


def main():
    detail = "x" * (100 if "--control" in sys.argv else 2 * MiB - 200)
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "web", "--count", VMS, "--on", "host-1", "--memory", "64KiB")
        c.run("vm", "create", "db", "--on", "host-1", *SMALL)
        c.stop("host-0")
        offers, aborted = {}, threading.Event()

        def on_connection(connection, _):
            link = Answered(connection, c.dir + "/certs/host-host-0")
            if link.channel == 0:  # The source echoes each abort here, so this one only listens.
                for header, _ in link.frames():
                    offers.update({header[1]: header[2]} if 10 in header else {})
                    if 5 in header:
                        link.send(pb(f6=header[5]))  # Pong.
            elif wait(lambda: len(offers) == VMS, 30) and not aborted.is_set():
                with contextlib.suppress(OSError):
                    for vm, attempt in dict(offers).items():
                        link.send(pb(f1=vm, f2=attempt, f21=pb(f1=pb(f1=5, f2=detail))))
                        time.sleep(0.03)
                aborted.set()
                time.sleep(5)

        c.liar = TakenOver(c, "host-0", address=serve(socket.create_server(("127.0.0.1", 0)), on_connection))
        for number in range(VMS):
            c.run("migrate", f"web-{number}", "--to", "host-0", "--no-wait")
        assert aborted.wait(40)
        c.run("revoke", "host:host-0")
        time.sleep(20)
        writer, lost_before = Writer(c, "host-1", "db"), c.log("host-1", "controller_lost")
        time.sleep(30)
        waited = writer.worst()
        print(
            f"from 20 to 50 s after the liar was revoked: {writer.confirmed} writes of db were confirmed, and one waited {waited} s"
        )
        print(len(lost := c.log("host-1", "controller_lost")), "streams were lost", *lost[-1:])
        c.say("host", "list")
        # A busy machine may cost it one stream.
        return waited > 5 or len(lost) > len(lost_before) + 1 or not c.managed_write("host-1", "db", 2, 2, 5)


finish(main)
