"""An operator's certificate is stolen and revoked after the last backup was taken. The store is then lost and restored, and the
thief can change the cluster again. A second revocation, which was made and lifted before the backup, and a third, which is lifted
after the restore, must stay lifted, although a host that was away still lists them. With --control, the backup has the revocation."""

import sys

from rig.cluster import finish, wait
from rig.site_events import Site


def main():
    with Site("--hosts", 3) as c:
        backup = c.top + "/backup"
        revoked = lambda: sorted(each["name"] for each in c.json("revocation", "list"))
        c.run("certs", "--dir", c.dir + "/certs", "--role", "operator", "thief")
        c.run("revoke", "viewer:second")
        c.run("revoke", "viewer:third")
        assert wait(lambda: b"viewer:third" in c.kept_by("host-2"), 30)
        c.stop("host-2")
        c.run("revocation", "lift", "viewer:second")
        if "--control" in sys.argv:
            c.run("revoke", "operator:thief")
        c.run("cluster", "backup", backup)
        c.run("revoke", "operator:thief")
        assert wait(lambda: all(b"operator:thief" in c.kept_by(host) for host in ("host-0", "host-1")), 30)

        c.lose_controller("controller-0")
        c.lose_store_and_restore(backup)
        earlier = len(c.log("host-0", '"attached"'))
        c.start("controller-0")
        # Until a host that knows of the revocation is back, revoked-certificate-works-until-a-host-attaches shows.
        assert wait(lambda: len(c.log("host-0", '"attached"')) > earlier, 60)
        assert wait(lambda: c.ask("cluster", "show").get("hosts_awaited") == 0, 60)
        c.run("revocation", "lift", "viewer:third")
        attached = len(c.log("host-2", '"attached"'))
        c.start("host-2")
        assert wait(lambda: len(c.log("host-2", '"attached"')) > attached, 60)

        thief = c.say("host", "cordon", "host-0", "--reason", "theft", "--certs", c.dir + "/certs/operator-thief")
        print("revoked:", revoked())
        return thief.returncode == 0 or revoked() != ["operator:thief"]


finish(main)
