"""`baton migration watch` shows a migration, and a later `migration list --max-age` with the same token file lacks it. cli.md: "With a
token file, the answer has all that earlier commands with that file did or showed".

Trigger: the second controller is a moment behind the store. With --control `migration list` shows it, in place of the watch."""

import subprocess
import time

from rig.workers import CONTROL, SMALL, Site
from rig.cluster import finish
from rig.stalling_relay import only, put_before_store


class Restartable(Site):
    def restart(self, name):
        self.stop(name)
        self.run("up")


def main():
    with Restartable("--controller-count", 2) as c:
        relay = put_before_store(c, "controller-1")
        c.run("vm", "create", "web", *SMALL)
        token = ("--token-file", c.top + "/token")
        first, second = only(c, "controller-0"), only(c, "controller-1")
        watch = c.background(*first, *token, "migration", "watch", stdout=subprocess.PIPE, text=True)
        time.sleep(3)
        c.run(*second, "vm", "list")
        relay.stall()
        c.run(*first, "migrate", "web", "--no-wait")
        shown = c.run(*first, *token, "migration", "list").stdout if CONTROL else watch.stdout.readline()
        watch.terminate()
        print("It showed:", shown)
        assert "web" in shown or "m-" in shown
        done = c.say(*second, *token, "--timeout", "1s", "migration", "list", "--max-age", "4s")
        relay.heal()
        return done.returncode == 0 and "web" not in done.stdout


finish(main)
