"""Somebody with no certificate opens 500 connections to a host's port, which is within its limit, and then begins a TLS handshake on
all of them at once: 100 KB in all. The agent answers them all on its one main thread before it does anything else, so VMs that
are arriving there stay paused far beyond their budget of 300 ms. docs/security.md says that limits on time, size and number
stop whoever holds many connections. With `--control`, the connections are opened and say nothing.
Needs root, for a network namespace of its own, iptables, baton-delay (a round trip of 20 ms) and python3-cryptography."""

import contextlib
import os
import socket
import struct
import sys
import time

from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from rig.cluster import wait
from rig.data_path import delay_paths_to, in_own_network, keep_history, peer_port, sh
from rig.site_events import Site

TIMED = True


def client_hello():
    """Of TLS 1.3, with a key on the curve P-384."""
    sized = lambda data, width=2: len(data).to_bytes(width, "big") + data
    key = (
        ec.generate_private_key(ec.SECP384R1()).public_key().public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)
    )
    extensions = {43: b"\2\3\4", 10: sized(b"\0\x18"), 13: sized(b"\4\3"), 51: sized(b"\0\x18" + sized(key))}
    body = b"\3\3" + os.urandom(32) + b"\0" + sized(b"\x13\1") + b"\1\0"
    body += sized(b"".join(struct.pack(">H", kind) + sized(data) for kind, data in extensions.items()))
    return b"\x16\3\1" + sized(b"\1" + sized(body, 3))


def await_a_grant(c):
    """Only so that one burst is enough. A stranger would simply repeat it."""
    history, end = open(c.top + "/history"), time.monotonic() + 3
    history.seek(0, os.SEEK_END)
    while '"switchover"' not in history.read():
        assert time.monotonic() < end
        time.sleep(0.001)
    time.sleep(0.011)


def main():
    hello = b"" if sys.argv[1:] == ["--control"] else client_hello()
    with Site("--hosts", 2, "--slots", 800) as c:
        pauses = keep_history(c, "host-0", "host-1")
        # The stranger has an address of its own, and no delay.
        for side in ("-s", "-d"):
            sh("iptables", "-A", "INPUT", side, "127.0.0.9", "-j", "ACCEPT")
        delay_paths_to(c, ["host-1"], 20)
        address = ("127.0.0.1", peer_port(c, "host-1"))
        for turn in range(5):
            c.run("vm", "create", f"web{turn}", "--count", 160, "--on", "host-0", "--memory", "64KiB")
            c.run("drain", "host-0", "--parallel", 12, "--no-wait")
            assert wait(lambda: len(pauses()) > 160 * turn, 20)
            strangers = [socket.create_connection(address, source_address=("127.0.0.9", 0)) for _ in range(500)]
            time.sleep(0.3)
            await_a_grant(c)
            for stranger in strangers:
                with contextlib.suppress(OSError):
                    stranger.send(hello)
            assert wait(lambda: c.json("drain", "list")[0]["state"] == "FINISHED", 30)
            for stranger in strangers:
                stranger.close()
            print("the longest pauses, in ms:", pauses()[:6])
            if pauses()[0][0] > 300:
                return True
            c.run("host", "uncordon", "host-0")
            time.sleep(4)
        return False


in_own_network(main)
