"""After a backup, an operator's certificate is revoked by mistake, and that is lifted. One host is away in between. The store
is restored, which loses the mark that the lift left. When the host comes back, its old list revokes the certificate again,
although another host has shown a later list without it. If that is the only operator left, nobody can lift it until a new
certificate is issued. With --control, the backup is taken after the lift."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import Site


def main():
    with Site("--hosts", 3) as c:
        backup, control = c.top + "/backup", "--control" in sys.argv
        c.run("certs", "--dir", c.dir + "/certs", "--role", "operator", "last")
        if not control:
            c.run("cluster", "backup", backup)
        c.run("revoke", "operator:last")
        assert wait(lambda: b"operator:last" in c.kept_by("host-2"), 30)
        c.stop("host-2")
        c.run("revocation", "lift", "operator:last")
        if control:
            c.run("cluster", "backup", backup)
        time.sleep(5)

        c.stop("controller-0")
        c.lose_store_and_restore(backup)
        c.start("controller-0")
        c.await_host("host-0", "UP")
        c.start("host-2")
        c.await_host("host-2", "UP")
        return (
            c.say("host", "cordon", "host-0", "--reason", "x", "--certs", c.dir + "/certs/operator-last").returncode
            != 0
        )


finish(main)
