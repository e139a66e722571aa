"""A pool has two hosts, and one is fenced for repair. The other is drained with --wait-for-room, so that its VM moves when the first is
back. The drain ends at once as incomplete, with the advice to "make room in its pool", and the VM never moves. It should wait.
With --control the first host is only cordoned."""

import time

from rig.cluster import finish, wait
from rig.everyday import CONTROL
from rig.site_events import SMALL
from rig.maintained_fleet import Maintained


def main():
    with Maintained("--hosts", 5) as c:
        c.run("host", "label", "host-3", "host-4", "--set", "pool=batch")
        c.run("vm", "create", "job", "--on", "host-3", *SMALL)
        if CONTROL:
            c.run("host", "cordon", "host-4", "--reason", "repair")
        else:
            c.power_off("host-4")
            c.fence("host-4")
        drain = c.in_background("drain", "host-3", "--wait-for-room")
        time.sleep(4)
        c.run("host", "uncordon", "host-4") if CONTROL else c.start("host-4")
        c.await_host("host-4", "UP")
        moved = wait(lambda: c.runners("job") == ["host-4"], 15)
        print(drain.said(), f"exit {drain.poll()}; {c.places()}", sep="")
        return not moved


finish(main)
