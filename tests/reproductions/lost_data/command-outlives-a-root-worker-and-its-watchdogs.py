"""A worker that runs as root is killed together with both of its watchdogs. What its command has started lives on, and the host goes
to another worker once the lease ends. It should stay held. With --control only the worker is killed."""

import os
import signal

from rig.cluster import alive, finish, wait
from rig.everyday import CONTROL
from rig.maintained_fleet import Maintained, offer


def parent_of(pid):
    return int(open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()[1])


def main():
    with Maintained("--hosts", 2) as c:
        command = f"sleep 600 & echo $$ $! > {c.top}/ids; wait"
        worker = c.in_background("rollout", "start", "kernel", "host-0", "--lease-time", "10s", "--exec", command)
        shell, child = map(int, wait(lambda: c.lines("ids"), 60)[0].split())
        victims = [worker.pid] if CONTROL else [worker.pid, parent_of(parent_of(shell)), parent_of(shell)]
        # From the top, so that none sees another go.
        for victim in victims:
            os.kill(victim, signal.SIGSTOP)
            assert wait(lambda: "(stopped)" in open(f"/proc/{victim}/status").read(), 10)
        for victim in reversed(victims):
            os.kill(victim, signal.SIGKILL)
        shows = bool(offer(c, 40)) and alive(child)
        if alive(child):
            os.kill(child, signal.SIGKILL)
        return shows


finish(main)
