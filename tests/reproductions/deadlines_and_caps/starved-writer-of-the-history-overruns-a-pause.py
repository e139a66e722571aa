"""The audit gives every agent, VM and device one --history file, and a VM appends to it several times within a pause. The kernel's lock on that file
does not pass priority on, so a writer that loses its core while it holds the lock holds up every pause. Here one ordinary
process on a crowded core appends to the hosts' history while an idle VM moves to and fro. With --control it appends to another file.
Only tests set --history, so this is a fault of the audit's measurement, and not of a cluster in service."""

import json
import os
import subprocess
import sys
import tempfile

from rig.cluster import Cluster, finish, wait

TIMED = True
WRITER = "import os, sys, time\nos.nice(19)\nfile = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_CREAT)\nwhile True: os.write(file, b' ' * 4000 + b'\\n')"


def main():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder, Cluster("--hosts", 2) as c:
        for host in ("host-0", "host-1"):
            c.set_flag(host, "--history", f"{folder}/history")
            c.stop(host)
        c.run("up")
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "4MiB")
        core = ("taskset", "-c", str(max(os.sched_getaffinity(0))))
        others = [subprocess.Popen([*core, "sh", "-c", "while :; do :; done"]) for _ in range(3)]
        others.append(
            subprocess.Popen(
                [*core, sys.executable, "-c", WRITER, f"{folder}/{'other' if '--control' in sys.argv else 'history'}"]
            )
        )
        c.undo += [other.kill for other in others]
        for _ in range(25):
            c.run("migrate", "db", "--deadline", "10s", "--no-wait")
            assert wait(lambda: not c.json("vm", "show", "db")["migration"], 30)
        # As the audit measures them, by the VM's own clock.
        events = sorted(
            (json.loads(line) for line in open(f"{folder}/history") if line[0] == "{"), key=lambda each: each["t"]
        )
        life = [each for each in events if each["ev"] in ("stop", "run")]
        pauses = [round(1000 * (run["t_all"] - stop["t"])) for stop, run in zip(life, life[1:]) if stop["ev"] == "stop"]
        print("pauses, in ms:", pauses)
        return max(pauses) > 300


finish(main)
