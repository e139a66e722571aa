"""As local-user-keeps-the-agent-out, but an earlier agent of this boot had another user, or was of an older version, or the store
was restored. The agent then cannot be sure that /proc shows it all the host's processes, so it counts every lock, and any
account can keep it out. With --control, no lock is taken. Needs root, to become other users."""

import subprocess
import sys

from rig.cluster import finish, wait
from rig.site_events import Site

LOCKER = """
import fcntl, os, struct, sys
file = os.open("/proc/self/ns/user", os.O_RDONLY)
fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi", fcntl.F_RDLCK, 0, int(sys.argv[1]), 1, 0))
print("locked", flush=True)
sys.stdin.read()
"""


def main():
    with Site("--hosts", 1) as c:
        c.set_command("host-0", ["setpriv", "--ruid", "65533", *c.program("host-0")["command"]])
        c.restart_agent("host-0")
        if "--control" not in sys.argv:
            byte = (int(open(c.dir + "/host-0/run/.lock-id").read()) << 30) + 1
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            locker = subprocess.Popen([sys.executable, "-c", LOCKER, str(byte)], user=65534, cwd="/", env={}, **pipes)
            c.undo.append(locker.kill)
            assert locker.stdout.readline()
        before = c.run_of("host-0")[1]
        c.restart("host-0")
        is_in = lambda: c.ask("host", "show", "host-0").get("run", before) != before
        assert wait(lambda: is_in() or c.ask("host", "show", "host-0").get("refused_agent"), 30)
        c.say("host", "show", "host-0")
        return not wait(is_in, 5)


finish(main)
