"""docs/security.md gives a viewer 1,000 calls under way and 256 MiB, "whatever its connections". But a call is counted only once
its message has come. A viewer opens 4,000 calls on each of 24 connections, and sends no message. Each takes 12 KiB of the
controller for as long as the viewer likes: 48 MiB a connection, so 12 GiB with the 256 connections that it may have.
With --control, each call is given its message."""

import contextlib
import sys
import time

from rig.cluster import alive, finish
from rig.site_events import Site
from rig.wire_tricks import Http2, status_of


def main():
    with Site("--hosts", 1) as c:
        controller, callers = c.program("controller-0")["pid"], []
        before = status_of(controller, "VmRSS") >> 10
        for _ in range(24):
            with contextlib.suppress(OSError):
                callers.append(caller := Http2(c, "viewer-local"))
                caller.send(first := caller.open("/baton.v1.Baton/GetCluster"), b"")  # So that it is known who calls.
                caller.await_end(first, 5)
                for _ in range(4000):
                    call = caller.open("/baton.v1.Baton/GetCluster")
                    if "--control" in sys.argv:
                        caller.send(call, b"")
                        caller.await_end(call, 5) if call % 200 == 1 else None
        time.sleep(20)
        after = status_of(controller, "VmRSS") >> 10
        print(
            f"the controller held {before} MiB; 20 s after the last of {len(callers)} connections, it holds {after} MiB"
        )
        return not alive(controller) or after - before > 512


finish(main)
