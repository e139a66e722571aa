"""A watch follows a migration that was bound for its host "to its end, wherever it goes". Here the controller restarts just after the
migration was sent elsewhere. `baton migration watch --host` carries on with a new stream, which knows nothing of what the old one
had told, so its last word on the migration is RUNNING. With --control, the controller does not restart."""

import json
import subprocess

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "6s")
        name = c.json("migrate", "db", "--no-wait")["name"]
        destination = lambda: c.json("migration", "show", name)["destination"]
        first = wait(destination, 10)
        command = ["baton", "--dir", c.dir, "migration", "watch", "--json", "--host", first]
        watch = subprocess.Popen(command, stdout=open(c.top + "/watch", "w"))
        c.undo.append(watch.kill)
        states = lambda: [json.loads(line)["state"] for line in open(c.top + "/watch")]
        assert wait(states, 3) == ["RUNNING"]
        c.run("host", "cordon", first, "--reason", "repairs")
        assert wait(lambda: destination() != first, 10), "it was not sent elsewhere"
        if not CONTROL:
            c.restart("controller-0")
        c.run("migration", "watch", name)
        told = wait(lambda: "COMPLETED" in states(), 10)
        print(f"db runs on {c.runners('db')}; the watch has said {states()}")
        return not told and watch.poll() is None


finish(main)
