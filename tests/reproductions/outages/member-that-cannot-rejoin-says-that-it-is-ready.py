"""The store's certificates, issued together, have expired. It still serves, on the connections that it has. A script restarts its members one at a time,
as an upgrade does, since "for a member of a store that is serving, systemctl start returns only once that member serves too".

The first member knows that its certificate has expired and can reach nobody, yet tells systemd that it is ready. So the script restarts the second,
and the store is down. It should fail to start, or not say so. With --control the certificates are good.
"""

import os
import signal
import socket
import struct
import sys
import time

from rig.cluster import finish
from support.cluster import PROGRAMS, SMALL, Cluster, baton

MEMBERS = ("store-0", "store-1", "store-2")


def shows():
    with Cluster("--store-members", 3) as cluster, socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        cluster.run("vm", "create", "web", *SMALL)
        (cluster.dir / "clock").write_bytes(struct.pack("q", 0 if "--control" in sys.argv else (10 - 86400) * 10**9))
        yesterday = {
            "LD_PRELOAD": str(PROGRAMS / "baton-clock-step.so"),
            "BATON_CLOCK_FILE": str(cluster.dir / "clock"),
        }
        baton("certs", "--dir", cluster.dir / "certs", "--role", "store", "--days", 1, *MEMBERS, env=yesterday)
        time.sleep(13)
        cluster.run("vm", "write", "web", 1, 1)
        os.environ["NOTIFY_SOCKET"] = str(cluster.dir / "notify")
        systemd.bind(os.environ["NOTIFY_SOCKET"])
        systemd.settimeout(30)
        for member in MEMBERS[:2]:
            cluster.kill(member, signal.SIGTERM)
            cluster.start_only(member)
            try:
                print(member, "says", systemd.recv(100))
            except TimeoutError:
                print(member, "does not say that it is ready, so the script stops")
                return False
        write = cluster.run("vm", "write", "web", 1, 2, status=None)
        print("A guest's write:", write.stdout, write.stderr)
        return write.returncode != 0


finish(shows)
