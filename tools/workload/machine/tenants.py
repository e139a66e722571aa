"""Traffic that is not the service's: UDP at a constant rate over each rack's uplink, both ways, whatever is lost."""

import contextlib
import socket
import subprocess
import sys
import time

from .. import REPOSITORY
from ..plan import bytes_per_s
from .network import CORE_SINK, FRAME_BYTES

_PAYLOAD = 1472
_UDP_SEGMENT = 103
_SO_SNDBUFFORCE = 32
_TICK_S = 0.001
# A sender that was kept waiting makes up no more than this, so as not to flood the queue.
_LONGEST_CATCH_UP_S = 0.02


def start(fabric, share):
    """Returns the senders' processes: one for each capped rack."""
    senders = []
    for rack in fabric.racks:
        if share and rack.uplink_mbit:
            with _socket(rack.namespace, CORE_SINK) as up, _socket(fabric.core, rack.sink) as down:
                sockets = [up.fileno(), down.fileno()]
                command = [sys.executable, "-m", __name__, bytes_per_s(rack.uplink_mbit) * share, *sockets]
                senders.append(subprocess.Popen(map(str, command), pass_fds=sockets, cwd=REPOSITORY / "tools"))
    return senders


def _socket(namespace, sink):
    with namespace.entered():
        sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    # Packets in the queue count against this buffer, and only the queue may limit them.
    sender.setsockopt(socket.SOL_SOCKET, _SO_SNDBUFFORCE, 1 << 29)
    sender.setsockopt(socket.IPPROTO_UDP, _UDP_SEGMENT, _PAYLOAD)
    sender.connect((sink, 9))
    return sender


def _send_for_ever(rate, sockets):
    payload = memoryview(bytes(40 * _PAYLOAD))
    frame_s = FRAME_BYTES / rate
    sent_until = time.monotonic()
    while True:
        time.sleep(_TICK_S)
        now = time.monotonic()
        sent_until = max(sent_until, now - _LONGEST_CATCH_UP_S - frame_s)
        while frames := min(int((now - sent_until) / frame_s), len(payload) // _PAYLOAD):
            sent_until += frames * frame_s
            for sender in sockets:
                with contextlib.suppress(OSError):
                    sender.send(payload[: frames * _PAYLOAD], socket.MSG_DONTWAIT)


if __name__ == "__main__":
    _send_for_ever(float(sys.argv[1]), [socket.socket(fileno=int(number)) for number in sys.argv[2:]])
