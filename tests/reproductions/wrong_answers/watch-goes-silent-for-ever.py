"""docs/api.md: WatchMigrations "streams every match, then each change of stored state. Start again if it breaks";
docs/promises.md: "a watch misses no ending". The controller that serves `baton migration watch` loses its path to the store. It
refuses reads and sends its hosts to the other controller, but leaves the watch open and silent. So the command, which knows both
controllers, never starts again, and does not print a migration that completed 45 s ago. With --control, that controller is killed."""

import subprocess
import sys

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site
from rig.stalling_relay import only, put_before_store


def main():
    with Site("--hosts", 2, "--controller-count", 2) as c:
        relay = put_before_store(c, "controller-0")
        assert wait(lambda: c.ask("cluster", "show", *only(c, "controller-0")).get("hosts_awaited") == 0, 30)
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        with open(c.top + "/watched", "w") as out:
            watch = subprocess.Popen(
                ["baton", "--dir", c.dir, "migration", "watch", "--state", "completed", "--json"], stdout=out
            )
        printed = lambda name: name in open(c.top + "/watched").read()
        try:
            first = c.json("migrate", "db")["name"]
            assert wait(lambda: printed(first), 10), "the watch does not work at all"
            c.stop("controller-0") if "--control" in sys.argv else relay.stall()
            second = c.json("migrate", "db", *only(c, "controller-1"))
            assert second["state"] == "COMPLETED"
            heard = wait(lambda: printed(second["name"]) or watch.poll() is not None, 45)
            print(
                "a read at controller-0 exits with",
                c.run("vm", "list", *only(c, "controller-0"), "--timeout", "4s", check=False).returncode,
            )
            print("the watch printed the second migration, or ended:", heard)
            return not heard
        finally:
            watch.kill()
            relay.heal()


finish(main)
