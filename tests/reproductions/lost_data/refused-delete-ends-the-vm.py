"""docs/cli.md: exit status 4 is "Refused as things stand", and only 5 means that "a change may or may not have been made";
docs/promises.md: "a refusal makes none". One controller's path to the store stalls for three seconds. `baton vm delete` gets no
answer from it, quietly repeats the call at the other controller, is told that the VM is migrating, and exits with 4. After the
command has ended, the first controller carries the deletion out: the VM and its confirmed writes are gone.
With --control, the command is given only once the VM is migrating, at the controller that is well."""

import subprocess
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site
from rig.stalling_relay import only, put_before_store


def main():
    with Site("--hosts", 2, "--controller-count", 2) as c:
        relay = put_before_store(c, "controller-0")
        assert wait(lambda: c.ask("cluster", "show", *only(c, "controller-0")).get("hosts_awaited") == 0, 30)
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "2s")
        c.run("vm", "write", "db", 1, 111)
        well = only(c, "controller-1")
        if "--control" in sys.argv:
            c.run("migrate", "db", "--no-wait", *well)

        # With --etag it makes no read first, so that it is the write which the stalled controller holds.
        seen = c.etag_of("db")
        relay.stall()
        try:
            delete = subprocess.Popen(
                ["baton", "--dir", c.dir, "vm", "delete", "db", *seen, *(well if "--control" in sys.argv else ())],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
            time.sleep(0.6)
            if "--control" not in sys.argv:
                c.run("migrate", "db", "--no-wait", *well)
            output = delete.communicate(timeout=30)[0]
            print(f"$ baton vm delete db   -> exit {delete.returncode}\n{output.rstrip()}")
            wait(lambda: c.ask("migration", "show", "db", *well).get("state") == "COMPLETED", 10)
            print("after the command has ended, db runs on", c.runners("db"))
        finally:
            relay.heal()
        gone = wait(lambda: c.run("vm", "show", "db", *well, check=False).returncode == 3, 10)
        c.say("vm", "show", "db")
        print("db runs on", c.runners("db"))
        return delete.returncode not in (0, 5) and gone


finish(main)
