"""An operator's certificate is stolen, and revoked after the backup. The store is restored. The host has kept the revocation and is
well, but the thief reaches the controller two seconds before it does. A fence does not wait for hosts, and after a restore every host
is unreachable at once. So the thief fences the host, which also ends the wait for any other change. With --control, the backup has the
revocation."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 1) as c:
        c.run("certs", "--dir", c.dir + "/certs", "--role", "operator", "thief")
        as_thief = ("--certs", c.dir + "/certs/operator-thief", "--timeout", "2s")
        c.run("vm", "create", "db", *SMALL)
        if CONTROL:
            c.run("revoke", "operator:thief")
        c.backup("backup")
        c.run("revoke", "operator:thief")
        c.run("vm", "write", "db", 1, 42)
        assert wait(lambda: b"operator:thief" in c.kept_by("host-0"), 30)
        run = c.run_of("host-0")
        c.lose_controller("controller-0")
        c.lose_store_and_restore(c.top + "/backup")
        with c.frozen(c.program("host-0")["pid"]):
            c.start("controller-0")
            assert wait(lambda: c.ask("host", "show", "host-0"), 60)
            began = time.monotonic()
            calls = [
                c.say("host", "fence", "host-0", *run, "--powered-off", *as_thief),
                c.say("revoke", "operator:local", *as_thief),
            ]
            print(f"that took {time.monotonic() - began:.1f} s")
        time.sleep(5)
        print("db runs on", c.runners("db"), "and has", c.guest("host-0/run", "db", "read 1"))
        c.say("revocation", "list")
        return any(call.returncode == 0 for call in calls)


finish(main)
