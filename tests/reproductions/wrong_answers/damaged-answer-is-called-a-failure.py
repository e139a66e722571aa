"""One bit of a controller's answer is flipped on the way. TLS catches that, and gRPC ends the call with UNKNOWN, "Stream removed".
The command line does not try again, and exits with 1, which says that the migration failed. It was started all the same, and
moves the VM. With --control, the connection is closed at that byte instead, and the command tries again and exits with 0."""

import contextlib

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


class NoisyWire(Wire):
    """Spoils one byte of what the controller sends, counting back from the end of a command that went well."""

    at, sent = None, 0

    def connect(self, near, far):
        self.sent, self.far = 0, far
        super().connect(near, far)

    def take(self, source, on_the_way):
        with contextlib.suppress(OSError):
            while data := bytearray(source.recv(65536)):
                if source is self.far:
                    index, self.sent = (self.at or 1 << 60) - self.sent, self.sent + len(data)
                    if index < len(data):
                        self.at = None
                        if CONTROL:
                            break
                        data[index] ^= 1
                on_the_way.put((0, data))
        on_the_way.put((0, b""))


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--count", 9, "--on", "host-0", *SMALL)
        wire = NoisyWire(c.state()["controllers"][0])
        c.run(*c.via(wire.address), "migrate", "db-0", "--no-wait")
        whole = wire.sent
        for i in range(1, 9):
            wire.at = whole - 20 * i
            status = c.say(*c.via(wire.address), "migrate", f"db-{i}").returncode
            if status not in (0, 5) and wait(lambda: c.runners(f"db-{i}") == ["host-1"], 5):
                print(f"db-{i} has moved to host-1")
                return True
        return False


finish(main)
