"""A controller measures what a message would take once parsed, and stops measuring where the bytes are garbled. Protobuf does not
stop there: it lets a part run past the end of the part that holds it, and objects only when it has built everything. So a
host's 4 MiB still take hundreds. With --control, the lengths are true. Needs python3-grpcio."""

import sys

from rig.cluster import alive, finish, pb, varint, wait
from rig.site_events import Site
from rig.wire_tricks import MiB, TakenOver, status_of


def main():
    with Site("--hosts", 2) as c:
        c.stop("host-0")
        controller, liar = c.program("controller-0")["pid"], TakenOver(c, "host-0", beat=False)
        before = status_of(controller, "VmHWM") >> 10
        # A heartbeat's report has progress, whose devices take two bytes each on the wire.
        devices = pb(f12=b"") * (2 * MiB - 100)
        if "--control" in sys.argv:
            liar.out.put(pb(f2=pb(f2=pb(f4=devices))))
        else:
            report = pb(f4=devices)
            heartbeat = pb(f2=report)
            liar.out.put(b"\x12" + varint(len(heartbeat) - len(devices) + 1) + heartbeat)
        assert wait(liar.call.done, 30)
        after = status_of(controller, "VmHWM") >> 10
        print(f"the most memory that the controller has used rose from {before} MiB to {after} MiB")
        return not alive(controller) or after - before > 128


finish(main)
