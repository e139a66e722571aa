"""A host that was taken over registers again and again, within the rate that it is allowed, each time with other device models.
Every controller keeps an entry in its placement index for each set of models that it has ever seen, and never drops one. So all of
them grow for as long as the liar likes, and stay so once it is revoked. With --control, the models are the same
each time. Needs python3-grpcio."""

import contextlib
import os
import queue
import sys
import time

from rig.cluster import finish, pb, unpb
from rig.site_events import Site
from rig.wire_tricks import fixed, status_of


def register(channel, models):
    requests = queue.Queue()
    call = channel.stream_stream("/baton.cluster.Cluster/Attach")(iter(requests.get, None), timeout=10)
    hello = pb(f1=pb(f1="host-0", f2="rack-0", f5="127.0.0.1:1", f6=64, f8=2, f90="0.3.0") + models, f12=pb(f3="boot"))
    hello += fixed(3, int.from_bytes(os.urandom(8), "big"))
    requests.put(pb(f1=hello))
    welcomed = False
    with contextlib.suppress(Exception):
        if 12 in (answer := unpb(next(call))):  # A challenge.
            asked = unpb(answer[12])
            requests.put(pb(f1=hello + pb(f12=asked.get(3, b""), f13=pb(f1=asked[1]))))
            answer = unpb(next(call))
        welcomed = 1 in answer
    call.cancel()
    requests.put(None)
    return welcomed


def main():
    with Site("--hosts", 2, "--controller-count", 2) as c:
        c.stop("host-0")
        controllers = [c.program(f"controller-{number}")["pid"] for number in (0, 1)]
        channels = [c.channel("host-host-0", number) for number in (0, 1)]
        sizes = lambda: [status_of(pid, "VmRSS") >> 10 for pid in controllers]
        new_models = lambda: b"".join(pb(f7=os.urandom(30).hex()) for _ in range(256))
        same, end, count = new_models(), time.monotonic() + 90, 0
        time.sleep(2)
        before = sizes()
        while time.monotonic() < end:
            count += sum(register(channel, same if "--control" in sys.argv else new_models()) for channel in channels)
        c.run("revoke", "host:host-0")
        time.sleep(5)
        print(
            f"{count} registrations in 90 s; the controllers held {before} MiB before, and hold {sizes()} MiB now that it is revoked"
        )
        return min(after - earlier for after, earlier in zip(sizes(), before)) > 20


finish(main)
