"""An operator's certificate is stolen, and revoked after the backup. The store is restored. The host is well, and calls a moment after
the thief. But the controller is paused just then, for 9 s. That uses up its wait for hosts, though it could hear none. With --control
it is not paused."""

import contextlib
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet


def main():
    with Fleet("--hosts", 1) as c:
        c.run("certs", "--dir", c.dir + "/certs", "--role", "operator", "thief")
        as_thief = ("--certs", c.dir + "/certs/operator-thief", "--timeout", "40s")
        c.backup("backup")
        c.run("revoke", "operator:thief")
        assert wait(lambda: b"operator:thief" in c.kept_by("host-0"), 30)
        c.lose_controller("controller-0")
        c.lose_store_and_restore(c.top + "/backup")
        with contextlib.ExitStack() as pause:
            with c.frozen(c.program("host-0")["pid"]):
                c.start("controller-0")
                assert wait(lambda: c.ask("host", "show", "host-0"), 60)
                thief = c.in_background("revoke", "viewer:victim", *as_thief)
                time.sleep(0.3)
                if not CONTROL:
                    pause.enter_context(c.frozen(c.program("controller-0")["pid"]))
            time.sleep(9)
        print(thief.communicate(timeout=100)[0])
        return thief.returncode == 0


finish(main)
