"""The planning controller is frozen, and the other one confirms that a drain is cancelled, which "cancels its migrations
too". But only the planner passes that on. Until another has taken over, both hosts, though attached and well, know nothing
of it. The VM is paused and moved after the confirmation, while the drain says for good that it moved none. With --control
the migration is cancelled by its own name, at the same moment and with the planner frozen too."""

import contextlib
import sys
import time
import urllib.request

from rig.cluster import finish, wait
from rig.migration_probe import Lab, outcome
from rig.site_events import SMALL
from rig.stalling_relay import only

TIMED = True


def main():
    with Lab("--hosts", 2, "--controller-count", 2) as c:

        def says(name, line):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with contextlib.suppress(OSError):
                return f"\n{line}\n" in opener.open(f"http://{c.flag(name, '--metrics')}/metrics").read().decode()

        names = ["controller-0", "controller-1"]
        time.sleep(3)
        assert wait(lambda: any(says(name, "baton_controller_sessions 2") for name in names), 30)
        planner, home = sorted(names, key=lambda name: says(name, "baton_controller_sessions 2"))
        c.stop(home)
        assert wait(lambda: says(planner, "baton_controller_planner 1"), 30)
        c.start(home)
        assert wait(lambda: says(home, "baton_controller_sessions 2"), 40)

        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "4s")
        drain = c.json("drain", "host-0", "--no-wait")["name"]
        assert wait(lambda: c.stat("host-0", "db").get("tracking"), 10)
        began, name = time.monotonic(), c.migration("db")["name"]
        time.sleep(began + 3.2 - time.monotonic())
        c.freeze(c.program(planner)["pid"])
        words = ("migration", "cancel", name, "--no-wait") if "--control" in sys.argv else ("drain", "cancel", drain)
        c.run(*words, *only(c, home))
        confirmed = time.monotonic()
        assert c.runners("db") == ["host-0"], "the cancel came too late to tell"
        moved = wait(lambda: c.runners("db") == ["host-1"], 5)
        print(f"it moved {time.monotonic() - confirmed:.1f} s after the confirmation" if moved else "it stayed")
        c.thaw(c.program(planner)["pid"])
        print(outcome(c.await_end(name, 20)))
        c.say("drain", "list")
        return moved


finish(main)
