"""docs/api.md: a cordon keeps new VMs off its hosts, and `CreateVm` is refused if the host is cordoned. Two controllers' writes are slow
to reach the store. A host gets a label, a cordon of that label is then stored and confirmed, and the host is shown as cordoned and
empty. A creation that set out earlier is stored after all that, and its VM runs there. With --control the host gets its label
before the cordon sets out."""

import os
import subprocess
import threading

from rig.cluster import finish, wait
from rig.everyday import CONTROL, Fleet
from rig.site_events import SMALL
from rig.stalling_relay import only
from rig.store_members import Wire

# Only a write with a long idempotency key is this large.
LARGE = 700
# The planner adds such a host to the cordon once a second, which can come between the two writes.
ROUNDS = 3


class SlowWriter:
    def __init__(self, c, name):
        self.c, self.name, self.holding, self.free = c, name, threading.Event(), threading.Event()
        self.free.set()
        c.set_flag(name, "--store", Wire(c.flag(name, "--store"), self.passes).address)
        c.start(name)
        c.run("host", "label", "host-0", "--set", "seen=" + name, *only(c, name), "--timeout", "40s")

    def passes(self, _, data, upstream):
        if upstream and len(data) > LARGE and not self.free.is_set():
            self.holding.set()
            self.free.wait()

    def begin(self, *args):
        self.holding.clear()
        self.free.clear()
        words = ["baton", *args, *only(self.c, self.name), "--idempotency-key", os.urandom(90).hex()]
        self.command = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert self.holding.wait(10), self.command.communicate()

    def end(self):
        self.free.set()
        print(self.command.communicate(timeout=30)[0].strip())
        return self.command.returncode == 0


def main():
    with Fleet("--hosts", 2 + ROUNDS, "--controller-count", 3) as c:
        # So that the last plans, and has the hosts.
        c.stop("controller-0")
        c.stop("controller-1")
        last = only(c, "controller-2")
        c.run("vm", "create", "first", "--on", "host-1", *SMALL, *last, "--timeout", "40s")
        c.run("migrate", "first", "--to", "host-0", *last)
        cordoner, creator = SlowWriter(c, "controller-0"), SlowWriter(c, "controller-1")
        for i in range(ROUNDS):
            host, label, vm = f"host-{2 + i}", f"faulty{i}=yes", f"db{i}"
            c.run("host", "label", "host-1", *[host] * CONTROL, "--set", label, *last)
            cordoner.begin("host", "cordon", "--label", label, "--reason", "bad memory")
            c.run("host", "label", host, "--set", label, *last)
            creator.begin("vm", "create", vm, "--on", host, *SMALL, "--no-wait")
            assert cordoner.end()
            assert c.json("host", "show", host, *last)["cordoned"] and not c.ask("vm", "show", vm, *last)
            print(host, "is cordoned, and there is no", vm)
            if creator.end() and wait(lambda: c.runners(vm) == [host], 10):
                c.say("host", "list", *last)
                return True
        return False


finish(main)
