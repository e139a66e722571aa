"""docs/cli.md: a command is given an etag "from before whatever operators have done during that wait. So a try that arrives late
undoes nothing that was done after the command was given". `host undrain` is given to a controller that is frozen. Meanwhile the
host is undrained and drained again through another, and called safe to reboot. The controller wakes, and answers the read that it
had been sent. That says how long the command had waited when it was sent, not how long it lay there, so the new cordon is lifted,
and the host takes a VM. With --control, the newer commands come shortly before the controller wakes."""

import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL
from rig.stalling_relay import only


def main():
    with Fleet("--hosts", 2, "--controller-count", 2) as c:
        # So that the second plans, and has the hosts.
        c.stop("controller-0")
        other = only(c, "controller-1")
        c.run("drain", "host-0", *other, "--timeout", "40s")
        c.start("controller-0")
        c.run("host", "list", *only(c, "controller-0"))

        with c.frozen(c.program("controller-0")["pid"]):
            waiting = c.in_background("host", "undrain", "host-0", *only(c, "controller-0"))
            began = time.monotonic()
            # Its third try is sent after 6.4 s, and may take until 14.4 s.
            time.sleep(9 if CONTROL else 0.5)
            c.run("host", "undrain", "host-0", *other)
            c.run("drain", "host-0", *other)
            c.run("host", "safe-to-reboot", "host-0", *other)
            print(f"the host was drained again {time.monotonic() - began:.1f} s after the first command was given")
            time.sleep(max(0, began + 13 - time.monotonic()))
        print(f"$ baton host undrain host-0\n{waiting.communicate(timeout=40)[0]}-> exit {waiting.returncode}")
        return c.say("vm", "create", "db", "--on", "host-0", *SMALL).returncode == 0


finish(main)
