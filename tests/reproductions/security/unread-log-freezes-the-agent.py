"""Whatever collects an agent's log stops reading, as journald does while its disk is stuck. The agent's ordinary lines go through
another thread and are dropped, but its warnings are written on its one main thread, and anybody who can reach its port can cause
ten of those a second, with no certificate. The agent then hangs for as long as the log does: its guests' writes are not
confirmed, and the host cannot be drained. With `--control`, the log is read."""

import fcntl
import os
import socket
import sys
import threading
import time

from rig.cluster import finish
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.stop("host-0")
        log = c.dir + "/host-0/log"
        os.unlink(log)
        os.mkfifo(log)
        reader = os.open(log, os.O_RDWR)
        fcntl.fcntl(reader, fcntl.F_SETPIPE_SZ, 4096)  # Only to save time.
        collect = threading.Thread(target=lambda: all(iter(lambda: os.read(reader, 65536), b"")), daemon=True)
        try:
            if sys.argv[1:] == ["--control"]:
                collect.start()
            c.start("host-0")
            assert c.managed_write("host-0", "db", 1, 1, 20)
            address, port = c.flag("host-0", "--listen").rsplit(":", 1)
            for _ in range(60):
                socket.create_connection((address, int(port))).close()
                time.sleep(0.12)
            time.sleep(5)
            confirmed = c.managed_write("host-0", "db", 1, 2, 10)
            print("a guest's write:", confirmed, "; the host is", c.ask("host", "show", "host-0").get("state"))
            return not confirmed
        finally:
            if not collect.is_alive():
                collect.start()


finish(main)
