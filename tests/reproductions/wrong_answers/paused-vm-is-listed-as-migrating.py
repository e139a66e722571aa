"""The shared storage turns read-only for both hosts in a simulated VM's handover, and the arriving process dies. The destination
refuses at once, with its unwritten end, but the source cannot claim, so the VM stays paused. It must not be listed as
`running` or `migrating`. With --control the storage stays writable."""

import os
import signal
import time
import urllib.request

from rig.cluster import finish
from rig.failing_mounts import CONTROL, Mounts
from rig.lost_records import Fleet
from rig.site_events import SMALL


class Rig(Mounts, Fleet):
    pass


def main():
    with Rig("--hosts", 3) as c:
        c.give_own_mounts("host-0", "host-1")
        c.allow_holding("host-1")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        with c.handover_held("db", "host-1"):
            if not CONTROL:
                c.remount("ro", "host-0", "host-1")
            os.kill(c.vm_pid("host-1", "db"), signal.SIGKILL)
        name = c.json("migration", "show", "db")["name"]
        wrong = False
        for step in ("as it is", "cancelled"):
            if step == "cancelled":
                c.say("migration", "cancel", name, "--no-wait")
            time.sleep(12)
            state, runners = c.vm_state("db"), c.runners("db")
            print(f"=== {step}: listed as {state}, runs on {runners}")
            for command in (("vm", "list"), ("migration", "show", name)):
                c.say(*command)
            page = urllib.request.urlopen(f"http://{c.flag('controller-0', '--metrics')}/metrics").read().decode()
            print(
                *(line for line in page.splitlines() if line.startswith("baton_vms") and not line.endswith(" 0")),
                sep="\n",
            )
            wrong |= not runners and state in ("RUNNING", "MIGRATING")
        return wrong


finish(main)
