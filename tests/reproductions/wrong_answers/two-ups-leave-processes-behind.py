"""docs/cli.md: `baton down` "ends every process that `up` led to". Two `baton up` run at once, to bring a stopped cluster back.
Each overwrites the other's list of processes, so `baton down` says that it has stopped every process and deletes the cluster,
while some run on. With --control, one runs after the other."""

import contextlib
import os
import signal

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

PROGRAMS = "baton-store", "etcd", "baton-controlle", "baton-host", "baton-vm"


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--count", 3, *SMALL)
        for _ in range(5):
            c.run("down", "--keep")
            if left := {pid: program for program in PROGRAMS for pid in c.pids(program)}:
                print("still running after `baton down`:", left)
                for pid in left:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGKILL)
                return True
            first = c.in_background("up")
            if CONTROL:
                first.wait(100)
            for up in (first, c.in_background("up")):
                print(up.communicate(timeout=100)[0].splitlines()[0][:200], "-> exit", up.returncode)
        return False


finish(main)
