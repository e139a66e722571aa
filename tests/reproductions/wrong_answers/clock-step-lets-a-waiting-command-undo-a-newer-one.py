"""`host undrain` waits on a link that is down. Meanwhile the host is undrained, drained again, and called safe to reboot. Then the
controller's wall clock is stepped forward by a minute, which the runbook calls safe. When the link returns, the waiting command
lifts the new drain's cordon, and the host takes a VM. With --control, the clock is not stepped."""

import os
import shutil
import struct
import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    library = os.path.dirname(os.path.realpath(shutil.which("baton"))) + "/baton-clock-step.so"
    with Fleet("--hosts", 3) as c, open(c.top + "/clock", "wb", 0) as clock:
        set_clock = lambda seconds_ahead: os.pwrite(clock.fileno(), struct.pack("q", seconds_ahead * 10**9), 0)
        set_clock(0)
        variables = [f"LD_PRELOAD={library}", f"BATON_CLOCK_FILE={clock.name}"]
        c.set_command("controller-0", ["env", *variables, *c.program("controller-0")["command"]])
        c.restart("controller-0")
        c.run("drain", "host-0")

        link = Wire(c.state()["controllers"][0])
        link.cut()
        waiting = c.in_background(*c.via(link.address), "host", "undrain", "host-0", "--timeout", "60s")
        time.sleep(2)
        c.run("host", "undrain", "host-0")
        c.run("drain", "host-0")
        c.say("host", "safe-to-reboot", "host-0")
        set_clock(0 if CONTROL else 60)
        link.heal()
        print("the waiting command:", waiting.communicate(timeout=90)[0].strip(), "-> exit", waiting.returncode)
        return c.say("vm", "create", "db", "--on", "host-0", *SMALL).returncode == 0


finish(main)
