"""An operator's certificate is stolen and revoked. The store comes back on an older disk, which lacks that. The host has kept the
revocation and is well, but the thief reaches the controller two seconds before it does. With --control, the disk has the
revocation."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet


def main():
    with Fleet("--hosts", 1) as c:
        c.run("certs", "--dir", c.dir + "/certs", "--role", "operator", "thief")
        if CONTROL:
            c.run("revoke", "operator:thief")
        c.copy_store_disk("old")
        c.run("revoke", "operator:thief")
        assert wait(lambda: b"operator:thief" in c.kept_by("host-0"), 30)
        c.lose_controller("controller-0")
        c.stop("store-0")
        c.mount_store_disk("old")
        c.start("store-0")
        with c.frozen(c.program("host-0")["pid"]):
            c.start("controller-0")
            assert wait(lambda: c.ask("host", "show", "host-0"), 60)
            thief = c.in_background("revoke", "viewer:victim", "--certs", c.dir + "/certs/operator-thief")
            time.sleep(2)
        print(thief.communicate(timeout=100)[0])
        revoked = lambda: [each["name"] for each in c.ask("revocation", "list")]
        assert wait(lambda: "operator:thief" in revoked(), 30)
        print("revoked:", revoked())
        return thief.returncode == 0 or revoked() != ["operator:thief"]


finish(main)
