"""The command line reaches a controller over a path with a round trip of 1.2 s, so a call takes more than its first try of 2 s. A
try gets longer only after a round whose last try ran out of time. The other controller is dead, and refuses at once, so every try stays
at 2 s, and no command ever gets an answer. With --control the dead controller is not listed."""

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet, Wire


def main():
    with Fleet("--hosts", 1, "--controller-count", 2) as c:
        live, dead = c.state()["controllers"]
        c.stop("controller-1")
        far = Wire(live, delay=0.6).address
        done = c.run("host", "list", *c.via(far if CONTROL else f"{far},{dead}"), "--timeout", "25s", check=False)
        print(f"$ baton host list   -> exit {done.returncode}\n{done.stdout}{done.stderr}")
        return done.returncode != 0


finish(main)
