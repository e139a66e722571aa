"""A watch gives "every match as it is now, then again whenever its stored state changes". `baton migration watch --host` shows a
migration that is running toward that host. The host is cordoned, and the migration completes elsewhere. The watch stays open, and
its last word on the migration is RUNNING. With --control, the watch is of the source."""

import json
import subprocess

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "4s")
        # Under this cap the copy would take longer than a script may, so the cordon comes first.
        c.run("host", "set", "host-0", "--cap", "100kbit/s")
        name = c.json("migrate", "db", "--deadline", "10h", "--no-wait")["name"]
        destination = lambda: c.json("migration", "show", name)["destination"]
        first = wait(destination, 10)
        command = ["baton", "--dir", c.dir, "migration", "watch", "--json", "--host", "host-0" if CONTROL else first]
        watch = subprocess.Popen(command, stdout=open(c.top + "/watch", "w"))
        c.undo.append(watch.kill)
        states = lambda: [json.loads(line)["state"] for line in open(c.top + "/watch")]
        assert wait(states, 3) == ["RUNNING"]
        c.run("host", "cordon", first, "--reason", "repairs")
        assert wait(lambda: destination() not in ("", first), 30), "it was not turned away"
        c.run("host", "set", "host-0", "--cap", "0")
        c.run("migration", "watch", name)
        assert c.runners("db") != [first], "it was not sent elsewhere"
        told = wait(lambda: "COMPLETED" in states(), 10)
        print(f"db runs on {c.runners('db')}; the watch has said {states()}")
        return not told and watch.poll() is None


finish(main)
