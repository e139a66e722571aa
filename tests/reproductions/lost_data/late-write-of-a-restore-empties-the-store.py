"""The connection of `baton cluster restore` stalls, so that its second request is held up in the network. The command sends that
again on a new connection, and reports success. The cluster goes on, and confirms a new VM and its write. Then the stalled request
arrives. It is the one that clears the store, and it has no condition: every record is erased. With --control the
stalled request never arrives."""

import contextlib
import subprocess
import threading
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL

HANDSHAKE = 3  # TLS records.
LARGE = 200  # In bytes. The probes that go between the requests are smaller.


class StallingWire(Wire):
    held = None

    def connect(self, near, far):
        if len(self.sockets) > 2:
            return super().connect(near, far)
        threading.Thread(target=self.requests, args=(near, far), daemon=True).start()
        threading.Thread(target=self.answers, args=(near, far), daemon=True).start()

    def requests(self, near, far):
        requests, records = 0, near.makefile("rb")
        for number in range(1000):
            header = records.read(5)
            record = header + records.read(int.from_bytes(header[3:], "big"))
            requests += number >= HANDSHAKE and len(record) > LARGE
            if requests == 3:  # The first only asks who leads.
                self.held = lambda: far.sendall(record)
                return
            far.sendall(record)

    def answers(self, near, far):
        while data := far.recv(65536):
            with contextlib.suppress(OSError):
                near.sendall(data)


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.backup("backup")
        c.stop("store-0")
        c.wipe("store-0", "data")
        subprocess.run(
            [*c.program("store-0")["command"], "--create", "--store-only", "--cluster-id", c.state()["id"]],
            check=True,
            capture_output=True,
        )
        c.start("store-0")
        assert wait(lambda: c.ask("cluster", "show").get("state") == "NOT_CREATED", 30)
        wire = StallingWire(c.flag("controller-0", "--store"))
        c.run(
            "cluster",
            "restore",
            c.top + "/backup",
            "--store",
            wire.address,
            "--store-certs",
            c.flag("controller-0", "--store-certs"),
        )
        assert wire.held, "nothing stalled"
        c.await_host("host-1", "UP")
        c.run("vm", "create", "web", "--on", "host-1", *SMALL)
        c.run("vm", "write", "web", 1, 111)
        c.power_off("host-1")  # So that only the store knows of the VM.
        c.say("vm", "list")

        if not CONTROL:
            wire.held()
        time.sleep(3)
        c.start("host-1")
        kept = wait(lambda: c.serves("web", 1, 111), 15)
        c.say("cluster", "show")
        c.say("vm", "list", "--timeout", "2s")
        return not kept


finish(main)
