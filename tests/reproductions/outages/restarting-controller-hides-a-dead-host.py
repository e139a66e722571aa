"""One controller of three keeps dying, and is started again each time. A host then loses its power for good. It is listed as
up for as long as that goes on, so the operator's true fence is never written, and its VM stays down beside two healthy
controllers and two empty hosts. With --control the controller dies once, and stays down."""

import os
import signal
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

PATIENCE_S = 45


def main():
    with Fleet("--hosts", 3, "--controller-count", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        healthy = c.via(",".join(c.state()["controllers"][:2]))
        run = c.run_of("host-0")
        os.kill(c.program("controller-2")["pid"], signal.SIGKILL)
        c.power_off("host-0")
        fence = c.in_background(*healthy, "--timeout", "2m", "host", "fence", "host-0", "--powered-off", *run)
        end = time.monotonic() + PATIENCE_S
        while not wait(lambda: fence.poll() is not None, 2) and time.monotonic() < end:
            if not CONTROL:
                c.start("controller-2")
                time.sleep(2)
                os.kill(c.program("controller-2")["pid"], signal.SIGKILL)
        print("the hosts:", c.hosts(*healthy), "; the fence:", "still waits" if fence.poll() is None else fence.poll())
        return fence.poll() != 0 or not wait(lambda: c.serves("db", 1, 111), 20)


finish(main)
