"""An unprivileged account on a host takes one read lock on /proc/self/ns/user, which anybody may open. The next time that the
agent restarts, as it does in every upgrade, it takes that lock for a lost VM of its own and refuses to run. No write of any guest
on the host is confirmed, and the host cannot be drained, for as long as the account likes. The advice blames --run-dir.
So as to disturb nothing else on this machine, the lock covers one byte of this host's range, which /proc/locks shows to everyone;
a lock on the whole file does the same. With --control, no lock is taken. Needs root, to become the user nobody."""

import contextlib
import os
import subprocess
import sys

from rig.cluster import finish
from rig.site_events import SMALL, Site

LOCKER = """
import fcntl, os, struct, sys
file = os.open("/proc/self/ns/user", os.O_RDONLY)
fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi", fcntl.F_RDLCK, 0, int(sys.argv[1]), 1, 0))
print("locked, as user", os.getuid(), flush=True)
sys.stdin.read()
"""


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        agent, lock = c.program("host-0")["pid"], 0
        for descriptor in os.listdir(f"/proc/{agent}/fd"):  # Which line of /proc/locks is this cluster's.
            with contextlib.suppress(OSError):
                if os.readlink(f"/proc/{agent}/fd/{descriptor}").startswith("user:"):
                    held = [
                        line.split() for line in open(f"/proc/{agent}/fdinfo/{descriptor}") if line.startswith("lock:")
                    ]
                    lock = int(held[0][-2]) if held else lock
        if "--control" not in sys.argv:
            locker = subprocess.Popen(
                [sys.executable, "-c", LOCKER, str(lock + 1)],
                user=65534,
                group=65534,
                extra_groups=[],
                cwd="/",
                env={},
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            c.undo.append(locker.kill)
            assert (said := locker.stdout.readline().strip())
            print(said)
        c.restart("host-0")
        confirmed = c.managed_write("host-0", "db", 1, 1, 30)
        print("db's write, in the 30 s after its agent restarted:", confirmed)
        c.say("host", "show", "host-0")
        return not confirmed


finish(main)
