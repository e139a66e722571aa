"""docs/cli.md: `vm delete` is about the VM "as it is when the command is given". The first controller on its list is frozen, and
the way to the second is slow. Meanwhile a colleague deletes the VM and creates another of that name, which confirms a write. The command then reads
the new VM's etag from the second controller, without saying that it has waited, and ends that VM. With --control the command is
`migrate`, which does say so."""

import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL
from rig.stalling_relay import only, stalled

TIMED = True


def main():
    with Fleet("--hosts", 2, "--controller-count", 3) as c:
        # So that the last plans, and has the hosts.
        idle = "controller-0", "controller-1"
        for name in idle:
            c.stop(name)
        last = only(c, "controller-2")
        create = "vm", "create", "db", "--on", "host-0", *SMALL, *last, "--timeout", "40s"
        c.run(*create)
        c.start(*idle)
        for name in idle:
            c.run("host", "list", *only(c, name))

        to_second = stalled(c.flag(idle[1], "--listen"))
        both = c.via(f"{c.flag(idle[0], '--listen')},{to_second.address}")
        with c.frozen(c.program(idle[0])["pid"]):
            waiting = c.in_background(*both, *(["migrate"] if CONTROL else ["vm", "delete"]), "db")
            time.sleep(0.3)
            c.run("vm", "delete", "db", *last)
            c.run(*create)
            assert c.guest("host-0/run", "db", "write 1 111") == "ok" and waiting.poll() is None, "too slow to tell"
            to_second.heal()
            print(f"{waiting.communicate(timeout=40)[0]}-> exit {waiting.returncode}")
        print("db runs on", c.runners("db"))
        return not c.serves("db", 1, 111)


finish(main)
