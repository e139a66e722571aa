"""Ports for programs that a script starts, and perhaps stops for a while and starts again."""

import contextlib
import random
import socket

# Below those of `baton up`, and those that Linux gives to outgoing connections, which would take a stopped program's.
_untried = random.sample(range(3_000, 10_000), 7_000)


def free_port():
    while True:
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port := _untried.pop())):
            return port


def free_address():
    return f"127.0.0.1:{free_port()}"
