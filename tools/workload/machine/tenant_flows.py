"""Tenants' endless TCP flows, and a record of how much they have delivered.

One process holds both ends of them all. Neither end copies any bytes, so the flows cost little more than their packets.
"""

import math
import os
import socket
import struct
import subprocess
import sys
import threading
import time

from .. import REPOSITORY, CannotRun
from ..history import History

_BYTES_PER_CALL = 4 << 20
_UNUSED_BUFFER = bytearray(_BYTES_PER_CALL)
_SAMPLE_EVERY_S = 0.1
# Of tcpi_bytes_received in Linux's struct tcp_info.
_BYTES_RECEIVED_OFFSET = 128


def start(fabric, plan, history_path):
    """Returns a list of the one process, or an empty one."""
    if not plan.tenant_flows:
        return []
    sockets = [end for flow in plan.tenant_flows for end in connect(fabric, *flow, plan.workload.network.tenant_cc)]
    descriptors = [end.fileno() for end in sockets]
    command = [sys.executable, "-m", __name__, history_path, *descriptors]
    process = subprocess.Popen(map(str, command), pass_fds=descriptors, cwd=REPOSITORY / "tools")
    for end in sockets:
        end.close()
    return [process]


def connect(fabric, source, destination, congestion_control):
    """Returns the sending end and the receiving end."""
    with fabric.entered(destination.name):
        listener = socket.create_server((fabric.address(destination.name), 0))
    with fabric.entered(source.name):
        sender = socket.socket()
    try:
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion_control.encode())
    except OSError as error:
        raise CannotRun(
            f"this kernel has no {congestion_control} for network.tenant_cc or --plain-tcp ({error})"
        ) from error
    with listener:
        sender.connect(listener.getsockname())
        return sender, listener.accept()[0]


def zeros():
    """A file to send from."""
    file = os.memfd_create("zeros")
    os.write(file, _UNUSED_BUFFER)
    return file


def send(sender, file, size=math.inf):
    while size:
        size -= os.sendfile(sender.fileno(), file, 0, min(size, _BYTES_PER_CALL))


def discard(receiver):
    while receiver.recv_into(_UNUSED_BUFFER, 0, socket.MSG_TRUNC | socket.MSG_WAITALL):
        pass


def _bytes_received(receiver):
    info = receiver.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
    return struct.unpack_from("Q", info, _BYTES_RECEIVED_OFFSET)[0]


def _serve(history, senders, receivers):
    file = zeros()
    threads = [threading.Thread(target=send, args=[sender, file], daemon=True) for sender in senders]
    threads += [threading.Thread(target=discard, args=[receiver], daemon=True) for receiver in receivers]
    for thread in threads:
        thread.start()
    while all(thread.is_alive() for thread in threads):
        history.record("tenants", received_bytes=sum(map(_bytes_received, receivers)))
        time.sleep(_SAMPLE_EVERY_S)


if __name__ == "__main__":
    _ends = [socket.socket(fileno=int(number)) for number in sys.argv[2:]]
    _serve(History(sys.argv[1]), _ends[0::2], _ends[1::2])
