"""The store is restored while its one host is away, and then takes 0.9 s for each answer. Changes are meant to wait 8 s at most for a
host to report. But those are counted only while the store is prompt, so the revocation that the operator repeats is never taken.
With --control, the store is as slow, and was not restored."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet


def main():
    with Fleet("--hosts", 1) as c:
        c.backup("backup")
        c.power_off("host-0")
        if not CONTROL:
            c.lose_controller("controller-0")
            c.lose_store_and_restore(c.top + "/backup")
        wire = c.wire_to_store("controller-0")
        assert wait(lambda: c.ask("host", "show", "host-0"), 60)
        wire.delay = 0.45
        time.sleep(10)
        revoke = c.run("revoke", "operator:thief", "--timeout", "45s", check=False, timeout=150)
        print(revoke.stdout + revoke.stderr)
        return revoke.returncode != 0


finish(main)
