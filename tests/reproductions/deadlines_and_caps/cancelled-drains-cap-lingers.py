"""P43: a change of a cap takes effect within about a second. A drain with a cap of 5 Mbit/s is cancelled, and the operator moves an urgent VM
by hand. No cap applies any more, yet the host is held to the drain's for 5 s. With --control the operator waits 6 s first."""

import sys
import time

from rig.cluster import finish, wait
from rig.migration_probe import Lab, outcome

TIMED = True


def main():
    with Lab("--hosts", 2) as c:
        c.run("vm", "create", "web", "--on", "host-0", "--memory", "16MiB")
        drain = c.json("drain", "host-0", "--no-wait", "--cap", "5Mbit/s")["name"]
        time.sleep(2)
        c.run("drain", "cancel", drain)
        assert wait(lambda: c.migration("web")["state"] == "FAILED", 10)
        if "--control" in sys.argv:
            time.sleep(6)
        migration = c.await_end(c.begin("web"), 30)
        print(outcome(migration))
        return int(migration["finished_at"]) - int(migration["started_at"]) > 2500


finish(main)
