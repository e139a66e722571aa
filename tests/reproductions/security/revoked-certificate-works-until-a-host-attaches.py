"""An operator's certificate is stolen and revoked after the last backup. The store is restored. Only hosts have kept the
revocation, so the thief can change the cluster until the first of them attaches. With --control, the backup has the revocation."""

import sys

from rig.cluster import finish, wait
from rig.site_events import Site


def main():
    with Site("--hosts", 1) as c:
        backup = c.top + "/backup"
        c.run("certs", "--dir", c.dir + "/certs", "--role", "operator", "thief")
        if "--control" in sys.argv:
            c.run("revoke", "operator:thief")
        c.run("cluster", "backup", backup)
        c.run("revoke", "operator:thief")
        assert wait(lambda: b"operator:thief" in c.kept_by("host-0"), 30)
        c.stop("host-0")
        c.stop("controller-0")
        c.lose_store_and_restore(backup)
        c.start("controller-0")
        assert wait(lambda: c.ask("host", "show", "host-0"), 60)
        return c.say("revoke", "viewer:victim", "--certs", c.dir + "/certs/operator-thief").returncode == 0


finish(main)
