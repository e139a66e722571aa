"""host-1's key was stolen. The operator gives host-1 a new certificate and revokes the old one, as the runbook says. The thief is
on the network between the hosts, which docs/security.md allows for. He lets a link's control connection through to the real
host-1, and answers its data connections himself, with the revoked certificate. A source checks revocation only on the control
connection, so it sends him the VM's memory, with what the guest has written in it. With --control, he answers the control
connection too, and is refused. A relay at host-1's advertised address stands for his place on the network."""

import contextlib
import shutil
import socket
import struct
import sys
import threading
import time

from rig.cluster import finish, pb
from rig.site_events import Site
from rig.wire_tricks import Answered, serve

SECRET = 0x1122334455667788


def main():
    with Site("--hosts", 2) as c:
        stolen, loot = c.top + "/stolen", []
        shutil.copytree(c.dir + "/certs/host-host-1", stolen)
        host, port = c.flag("host-1", "--listen").split(":")

        def copy(source, sink):
            with contextlib.suppress(OSError):
                while data := source.recv(65536):
                    sink.sendall(data)

        def on_connection(connection, number):
            if number == 0 and "--control" not in sys.argv:
                real = socket.create_connection((host, int(port)))
                threading.Thread(target=copy, args=(real, connection), daemon=True).start()
                return copy(connection, real)
            link, chunks = Answered(connection, stolen), 0
            for header, payload in link.frames():
                if 12 in header:
                    chunks += 1
                    loot.append(payload)
                    link.send(pb(f7=pb(f1=link.channel, f2=chunks)))  # Received.

        c.set_flag("host-1", "--advertise", serve(socket.create_server(("127.0.0.1", 0)), on_connection))
        c.run("certs", "--dir", c.dir + "/certs", "--role", "host", "host-1")
        c.restart("host-1")
        c.say("revoke", stolen, "--reason", "stolen")
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "16MiB")
        c.run("vm", "write", "db", 1, SECRET)
        time.sleep(8)  # A host hears of a revocation within 4 s.
        c.await_host("host-1", "UP")
        c.say("migrate", "db", "--to", "host-1", "--deadline", "5s")
        taken = b"".join(loot)
        print(
            f"the revoked certificate was sent {len(taken) >> 10} KiB; the guest's write is in them:",
            struct.pack("<Q", SECRET) in taken,
        )
        return len(taken) >= 4096


finish(main)
