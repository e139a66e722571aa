"""`baton up` is interrupted with Ctrl-C while it starts the cluster's programs. It notes each in cluster.json only after
it has started it, so the last one is often not noted. `baton down` then says that it stopped every process, exits with
0 and deletes the cluster, and that program runs on. With --control, `baton up` is interrupted a moment later, once it
has started them all."""

import os
import signal
import sys

from rig.cluster import finish
from rig.lost_records import Fleet

PROGRAMS = ("baton-store", "etcd", "baton-controlle", "baton-host")
TRIES = 10


def has_started(c, name):
    if "--control" in sys.argv:
        return os.path.exists(c.dir + "/cluster.json") and all(each["pid"] for each in c.state()["programs"])
    return os.path.exists(f"{c.dir}/{name}/log")


def leaves_a_process(name):
    c = Fleet()
    try:
        up = c.in_background("up")
        while not has_started(c, name):
            assert up.poll() is None, up.stdout.read()
        up.send_signal(signal.SIGINT)
        up.wait()
        down = c.say("down")
        left = {program: c.pids(program) for program in PROGRAMS if c.pids(program)}
        print("still running:", left)
        return down.returncode == 0 and bool(left)
    finally:
        for pid in (pid for program in PROGRAMS for pid in c.pids(program)):
            os.kill(pid, signal.SIGKILL)
        c.__exit__()


finish(lambda: any(leaves_a_process(f"host-{each % 3}") for each in range(TRIES)))
