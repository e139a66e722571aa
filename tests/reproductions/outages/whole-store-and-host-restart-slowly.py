"""Every member of the store and a VM's host lose power together. The VM should answer within 3 s of their start, but its recovery
waits until one member has founded the store again and another has joined it. The worst of three tries counts."""

import os
import signal
import time

from rig.cluster import alive, finish, wait
from rig.site_events import SMALL, Site

TIMED = True
MEMBERS = [f"store-{i}" for i in range(5)]


def time_to_answer(c):
    pids = [c.program(name)["pid"] for name in MEMBERS] + c.pids("etcd")
    for pid in reversed(pids):
        os.kill(pid, signal.SIGKILL)
    c.power_off("host-0")
    wait(lambda: not any(map(alive, pids)), 30)
    time.sleep(3)
    c.start(*MEMBERS, "host-0")
    began = time.monotonic()
    wait(lambda: c.guest("host-0/run", "db-0", "read 1") == "ok 7", 60)
    return time.monotonic() - began


def main():
    with Site("--hosts", 3, "--store-members", len(MEMBERS)) as c:
        c.run("vm", "create", "db", "--count", 1, "--on", "host-0", *SMALL)
        assert wait(lambda: c.guest("host-0/run", "db-0", "write 1 7") == "ok", 60)
        for _ in range(3):
            took = time_to_answer(c)
            print(f"the VM answered after {took:.1f} s")
            if took > 3:
                return True
            time.sleep(3)
        return False


finish(main)
