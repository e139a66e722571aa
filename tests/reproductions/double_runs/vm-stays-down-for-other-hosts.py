"""One of two hosts is off, and has no VM. The controller is restarted. Then a VM's process dies on the other host. That host, its
disk and the store are all well, and the VM has never been anywhere else, but it stays down until an operator acts. With --control
the controller is not restarted."""

import os
import signal
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        c.power_off("host-1")
        if not CONTROL:
            c.restart("controller-0")
        assert wait(lambda: c.serves("db", 1, 111), 20)
        os.kill(c.vm_pid("host-0", "db"), signal.SIGKILL)
        time.sleep(1)
        resumed = wait(lambda: c.serves("db", 1, 111), 40)
        c.say("vm", "list")
        return not resumed


finish(main)
