"""Round trips, jitter and loss, by way of netfilter queues that tools/delay serves.

A packet is queued in its receiver's rack, just before the link to the receiver. So it is delayed exactly once, by half
the round trip, whether or not it left its rack. The runner is not a node, and its own calls are not delayed.
"""

import math
import subprocess

from .. import CannotRun
from . import instruments, linux
from .network import CORE_ADDRESS

# The kernel does the receivers' TCP work in the process that releases their packets, so one process serves only as
# many links as add up to this. A faster link has a process to itself.
_MBIT_FOR_ONE_PROCESS = 3000


def is_needed(network):
    return bool(network.rtt_ms or network.jitter_ms or network.loss)


def start(fabric, plan, programs):
    """Returns the processes, once every packet between two nodes passes through one."""
    network = plan.workload.network
    if not is_needed(network):
        return []
    command = [instruments.find(instruments.DELAY, programs), "--delay-ms", network.rtt_ms / 2]
    command += ["--jitter-ms", network.jitter_ms / 2, "--loss", network.loss]
    processes = []
    for rack in fabric.racks:
        seed = plan.random("delay", rack.port).getrandbits(63)
        with rack.namespace.entered():
            for queues in _queues_by_process(rack, is_control_plane=rack is fabric.racks[0]):
                words = map(str, [*command, "--seed", seed, *queues])
                processes.append(subprocess.Popen(words, stdout=subprocess.PIPE))
            _send_to_queues(rack)
    if not all(process.stdout.readline() for process in processes):
        raise CannotRun("`baton-delay` failed on this machine; its message is above")
    return processes


def _queues_by_process(rack, is_control_plane):
    """A link's queue is numbered by the link's place in its rack."""
    groups, mbit = [], math.inf
    for number, link in enumerate(rack.links):
        most_mbit = 0 if is_control_plane else link.mbit or math.inf
        mbit += most_mbit
        if mbit > _MBIT_FOR_ONE_PROCESS:
            groups.append([])
            mbit = most_mbit
        groups[-1].append(number)
    return groups


def _send_to_queues(rack):
    # Not nftables: some kernels that have netfilter queues lack its `queue` statement.
    rules = [
        f"-A FORWARD ! -s {CORE_ADDRESS} -o {link.port} -j NFQUEUE --queue-num {number}"
        for number, link in enumerate(rack.links)
    ]
    linux.run_tool("iptables-legacy-restore", "--wait", lines=["*filter", *rules, "COMMIT"])
