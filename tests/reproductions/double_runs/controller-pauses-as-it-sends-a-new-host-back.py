"""docs/limits.md: Baton does not know of the VMs on a host that joined after the backup "and stays away". This one calls throughout. After the
restore a controller sends its agent back to start again, and is then paused. The new agent waits 2 s for it, and then again for a silent one.
`vm create db` is accepted meanwhile, and `db` runs twice. Another controller of the three is silent throughout, unless --one is given.
Agents choose a controller at random, so it is tried on several clusters. With --control, the one that sent it back is not paused."""

import contextlib
import sys
import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def await_new_start(pid):
    """The address of the controller that sent that agent back."""
    end = time.monotonic() + 30
    while time.monotonic() < end:
        with contextlib.suppress(OSError):
            for variable in open(f"/proc/{pid}/environ").read().split("\0"):
                if variable.startswith("BATON_FIRST_CONTROLLER="):
                    return variable.partition("=")[2]
        time.sleep(0.001)
    raise TimeoutError("the agent did not start again")


def trial():
    with Fleet("--hosts", 1, "--controller-count", 3) as c, contextlib.ExitStack() as paused:
        c.backup("backup")
        c.add_host("host-3")
        c.run("vm", "create", "db", *SMALL, "--on", "host-3")
        c.run("vm", "write", "db", 7, 42)
        sound = {c.flag(f"controller-{n}", "--listen"): c.program(f"controller-{n}")["pid"] for n in range(3)}
        if "--one" not in sys.argv:
            paused.enter_context(c.frozen(sound.popitem()[1]))
        c.lose_store_and_restore(c.top + "/backup")
        restored = time.monotonic()
        sender = await_new_start(c.program("host-3")["pid"])
        if not CONTROL:
            paused.enter_context(c.frozen(sound.pop(sender)))
        accepted = c.accepts_before_up("host-3", ("vm", "create", "db", *SMALL), *c.via(next(iter(sound))))
        print(f"accepted: {accepted}, after {time.monotonic() - restored:.1f} s")
        return c.runs_twice("db", 3 if accepted else 0)


finish(lambda: any(trial() for _ in range(3)))
