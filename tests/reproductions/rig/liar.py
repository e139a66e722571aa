"""A host that was taken over. It speaks cluster.proto with that host's own certificate. Needs python3-grpcio."""

import contextlib
import os
import queue
import threading
import time

from rig.cluster import pb, unpb, varint


def fixed(number, value):
    return varint(number << 3 | 1) + value


class Liar:
    def __init__(self, cluster, name, hello=b""):
        """`hello`: more fields of the Hello. Raises queue.Empty if it is not welcomed."""
        self.out, self.inbox, self.channel = queue.Queue(), queue.Queue(), cluster.channel("host-" + name)
        self.call = self.channel.stream_stream("/baton.cluster.Cluster/Attach")(iter(self.out.get, None))
        threading.Thread(target=self.read, daemon=True).start()
        spec = pb(f1=name, f2="rack-0", f5="127.0.0.1:1", f6=64, f8=2, f90="0.3.0")
        hello += pb(f1=spec, f12=pb(f3="boot")) + fixed(3, os.urandom(8))
        self.out.put(pb(f1=hello))
        self.out.put(pb(f1=hello + pb(f13=pb(f1=self.expect(12)[1]))))  # Answers the Challenge.
        self.expect(1)

    def read(self):
        with contextlib.suppress(Exception):
            for message in self.call:
                self.inbox.put(unpb(message))

    def expect(self, kind):
        end = time.monotonic() + 1
        while kind not in (message := self.inbox.get(timeout=max(0.01, end - time.monotonic()))):
            pass
        return unpb(message[kind])

    def change(self, vm, **change):
        """Returns the VM's record afterwards."""
        self.out.put(pb(f3=pb(f1=vm, f2=pb(**change))))
        return unpb(unpb(self.expect(5)[2])[3])


def claim_newer_records(cluster, name):
    """Says that it has seen a timeline that the store lacks."""
    with contextlib.suppress(queue.Empty):
        Liar(cluster, name, pb(f21=fixed(1, os.urandom(8)) + pb(f2=1 << 40)))
