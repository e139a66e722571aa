"""Tenants' endless TCP flows, and a record of how much they have delivered.

One process holds both ends of them all. Neither end copies any bytes, so the flows cost little more than their packets.
"""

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
_SAMPLE_EVERY_S = 0.1
# Of tcpi_bytes_received in Linux's struct tcp_info.
_BYTES_RECEIVED_OFFSET = 128


def start(fabric, plan, history_path):
    """Returns a list of the one process, or an empty one."""
    if not plan.tenant_flows:
        return []
    sockets = [end for flow in plan.tenant_flows for end in _connect(fabric, *flow, plan.workload.network.tenant_cc)]
    descriptors = [end.fileno() for end in sockets]
    command = [sys.executable, "-m", __name__, history_path, *descriptors]
    process = subprocess.Popen(map(str, command), pass_fds=descriptors, cwd=REPOSITORY / "tools")
    for end in sockets:
        end.close()
    return [process]


def _connect(fabric, source, destination, congestion_control):
    with fabric.entered(destination.name):
        listener = socket.create_server((fabric.address(destination.name), 0))
    with fabric.entered(source.name):
        sender = socket.socket()
    try:
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion_control.encode())
    except OSError as error:
        raise CannotRun(f"network.tenant_cc: this kernel has no {congestion_control} ({error})") from error
    with listener:
        sender.connect(listener.getsockname())
        return sender, listener.accept()[0]


def _send(sender, zeros):
    while True:
        os.sendfile(sender.fileno(), zeros, 0, _BYTES_PER_CALL)


def _discard(receiver, unused_buffer):
    while receiver.recv_into(unused_buffer, 0, socket.MSG_TRUNC | socket.MSG_WAITALL):
        pass


def _bytes_received(receiver):
    info = receiver.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
    return struct.unpack_from("Q", info, _BYTES_RECEIVED_OFFSET)[0]


def _serve(history, senders, receivers):
    zeros = os.memfd_create("zeros")
    unused_buffer = bytearray(_BYTES_PER_CALL)
    os.write(zeros, unused_buffer)
    threads = [threading.Thread(target=_send, args=[sender, zeros], daemon=True) for sender in senders]
    threads += [threading.Thread(target=_discard, args=[each, unused_buffer], daemon=True) for each in receivers]
    for thread in threads:
        thread.start()
    while all(thread.is_alive() for thread in threads):
        history.record("tenants", received_bytes=sum(map(_bytes_received, receivers)))
        time.sleep(_SAMPLE_EVERY_S)


if __name__ == "__main__":
    _ends = [socket.socket(fileno=int(number)) for number in sys.argv[2:]]
    _serve(History(sys.argv[1]), _ends[0::2], _ends[1::2])
