"""After a backup, an operator's certificate is revoked by mistake, and that is lifted. One host is away in between. The store
is restored, which loses the mark that the lift left. When the host comes back, its old list revokes the certificate again,
although another host shows a later list without it. If that is the only operator left, nobody can lift it until a new
certificate is issued. A thief's, which was revoked again after its lift, must stay revoked whichever host comes first.
With --control, the backup is taken after the lift."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import Site


def goes_wrong(order):
    with Site("--hosts", 2) as c:
        backup, control = c.top + "/backup", "--control" in sys.argv
        c.run("certs", "--dir", c.dir + "/certs", "--role", "operator", "last", "thief")
        if not control:
            c.run("cluster", "backup", backup)
        c.run("revoke", "operator:last")
        c.run("revoke", "operator:thief")
        assert wait(lambda: b"operator:thief" in c.kept_by("host-1"), 30)
        c.stop("host-1")
        c.run("revocation", "lift", "operator:last")
        c.run("revocation", "lift", "operator:thief")
        again = c.json("revoke", "operator:thief")["revoked_at"]
        if control:
            c.run("cluster", "backup", backup)
        assert wait(lambda: f"operator:thief@{again}".encode() in c.kept_by("host-0"), 30)
        time.sleep(1)

        c.stop("host-0")
        c.lose_controller("controller-0")
        c.lose_store_and_restore(backup)
        c.start("controller-0")
        for host in order:
            c.start(host)
            c.await_host(host, "UP")
        may_call = lambda name: c.say("host", "list", "--certs", f"{c.dir}/certs/operator-{name}").returncode == 0
        return not may_call("last") or may_call("thief")


finish(lambda: goes_wrong(["host-0", "host-1"]) or goes_wrong(["host-1", "host-0"]))
