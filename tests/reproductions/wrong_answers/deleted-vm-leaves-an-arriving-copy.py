"""A destination's agent is frozen while a VM arrives, so the VM moves to another host instead. It is then deleted, and its name is
free although the first destination still has a process of it. That process has never run. With --control nothing is frozen."""

import contextlib

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

OTHERS = ["host-1", "host-2"]


def main():
    with Fleet("--hosts", 3) as c:

        def holders():
            return [host for host in OTHERS if c.guest(host + "/run", "db", "stat").startswith("ok")]

        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "1s")
        command = c.in_background("migrate", "db")
        assert wait(holders, 20), "it did not begin to arrive"
        first = holders()[0]
        with contextlib.nullcontext() if CONTROL else c.frozen(c.program(first)["pid"]):
            assert command.wait(40) == 0, command.stdout.read()
            deletion = c.in_background("vm", "delete", "db")
            if not wait(lambda: deletion.poll() is not None, 10):
                return False
            assert deletion.returncode == 0, deletion.stdout.read()
            left = holders()
            print("hosts with a process of the deleted VM:", left)
            print("a write there:", c.guest(first + "/run", "db", "write 1 1"))
            return left


finish(main)
