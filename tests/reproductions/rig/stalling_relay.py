"""A TCP relay on loopback that can be stalled, as a network that holds packets up and later delivers them."""

import contextlib
import socket
import threading


class Relay:
    def __init__(self, target):
        self.target, self.flowing = target.rsplit(":", 1), threading.Event()
        self.flowing.set()
        self.server = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def stall(self):
        self.flowing.clear()

    def heal(self):
        self.flowing.set()

    def _accept(self):
        for _ in range(10_000):
            near = self.server.accept()[0]
            with contextlib.suppress(OSError):
                far = socket.create_connection((self.target[0], int(self.target[1])))
                for ends in ((near, far), (far, near)):
                    ends[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.flowing.wait()
                sink.sendall(data)
        self.flowing.wait()
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def stalled(target):
    """A way to a sound controller that holds up a command's hedged read, so that the command really waits."""
    relay = Relay(target)
    relay.stall()
    return relay


def put_before_store(site, controller):
    """Restarts the controller so that it reaches a store of one member through a relay."""
    relay = Relay(site.flag(controller, "--store"))
    site.set_flag(controller, "--store", relay.address)
    site.restart(controller)
    return relay


def only(site, controller):
    """The flags that make `baton` ask that controller and no other."""
    return "--controllers", site.flag(controller, "--listen"), "--certs", site.dir + "/certs/operator-local"
