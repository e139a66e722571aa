"""docs/cli.md: "a try that arrives late undoes nothing that was done after the command was given". `baton host uncordon`
is held up on its link for a moment, in which the host is cordoned over another. The first command cannot tell that from
a cordon that was made just before it, and lifts it. With --control, the cordon comes a second later."""

import threading
import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.store_members import Wire


def lifts_a_later_cordon(c):
    has_set_out, may_go_on = threading.Event(), threading.Event()
    wire = Wire(c.state()["controllers"][0], lambda *_: (has_set_out.set(), may_go_on.wait()))
    first = c.in_background(*c.via(wire.address), "host", "uncordon", "host-0")
    assert has_set_out.wait(30)
    time.sleep(1 if CONTROL else 0)
    c.run("host", "cordon", "host-0", "--reason", "repairs")
    may_go_on.set()
    first.wait(60)
    lifted = not c.json("host", "show", "host-0")["cordons"]
    c.run("host", "uncordon", "host-0")
    time.sleep(1)
    return lifted


def main():
    with Fleet("--hosts", 1) as c:
        return any(lifts_a_later_cordon(c) for _ in range(2 if CONTROL else 10))


finish(main)
