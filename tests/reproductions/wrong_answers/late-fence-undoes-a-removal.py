"""A host is gone for good. `baton host fence` of it finds one controller paused, and the way to the other
slow. Meanwhile a colleague fences it at that one, and removes it, as the runbook says. The first fence is then accepted, and takes the removal
back: the host is listed and counted again. With --control, no controller is paused, so the first fence comes first."""

import contextlib
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.stalling_relay import stalled

TIMED = True


def main():
    with Fleet("--hosts", 4, "--controller-count", 2) as c:
        fence = ("host", "fence", "host-3", "--powered-off", *c.run_of("host-3"))
        c.power_off("host-3")
        c.await_host("host-3", "UNREACHABLE")
        paused, sound = c.state()["controllers"]
        to_paused = Wire(paused)  # It only shows when the command has set out.
        to_sound = stalled(sound)
        with contextlib.nullcontext() if CONTROL else c.frozen(c.program("controller-0")["pid"]):
            first = c.in_background(*c.via(f"{to_paused.address},{to_sound.address}"), *fence)
            assert wait(lambda: to_paused.sockets, 20)
            first.wait(60) if CONTROL else time.sleep(0.3)
            c.run(*c.via(sound), *fence)
            c.run(*c.via(sound), "host", "remove", "host-3")
            assert "host-3" not in c.hosts(*c.via(sound))
            assert CONTROL or first.poll() is None, "the removal was too slow to tell"
            to_sound.heal()
            print(f"$ baton host fence host-3\n{first.communicate(timeout=60)[0]}-> exit {first.returncode}")
        return "host-3" in c.say("host", "list").stdout


finish(main)
