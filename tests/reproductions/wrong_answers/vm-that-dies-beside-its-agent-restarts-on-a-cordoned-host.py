"""A VM's process dies on a cordoned host while the agent is being restarted. Another host is empty, yet the VM starts again on
the cordoned one. That breaks a promise (placement.md: "A VM whose process dies on a cordoned host starts again on another host, if
one that is not avoided has room"). With --control the agent runs throughout."""

import os
import signal
import sys

from rig.cluster import alive, finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("host", "cordon", "host-0", "--reason", "bad memory")
        pid, epoch = c.vm_pid("host-0", "db"), c.json("vm", "show", "db")["epoch"]
        if "--control" not in sys.argv:
            c.stop("host-0")
        os.kill(pid, signal.SIGKILL)
        assert wait(lambda: not alive(pid), 10)
        if "--control" not in sys.argv:
            c.start("host-0")
        assert wait(lambda: (vm := c.json("vm", "show", "db"))["state"] == "RUNNING" and vm["epoch"] != epoch, 40)
        print("it runs on", c.runners("db"))
        return c.runners("db") == ["host-0"]


finish(main)
