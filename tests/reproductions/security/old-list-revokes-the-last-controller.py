"""After a backup, a controller is revoked by mistake, and that is lifted. One host is powered off in between. The store is
restored, and that controller is the only one left. When the host comes back, the controller revokes itself on the strength of
the host's old list. Every host then refuses it, and so cannot hear of a second lift. With --control, the host stays on."""

import sys
import time
from pathlib import Path

from rig.cluster import finish, wait
from rig.lost_records import Fleet

NAME = "controller:controller-0"


def main():
    with Fleet("--hosts", 2, "--controller-count", 2) as c:
        backup, (first, second) = c.top + "/backup", c.state()["controllers"]
        kept = lambda host: Path(c.dir, host, "run/.revoked")
        refuses = lambda host: kept(host).exists() and NAME in kept(host).read_text()
        c.run("cluster", "backup", backup)
        c.run("revoke", NAME, *c.via(second))
        assert wait(lambda: refuses("host-0") and refuses("host-1"), 30)
        assert wait(lambda: NAME.encode() in c.kept_by("host-1"), 30)
        away = "--control" not in sys.argv
        if away:
            c.stop("host-1")
            kept("host-1").unlink()  # /run does not outlast a boot.
        c.run("revocation", "lift", NAME, *c.via(second))
        assert wait(lambda: not refuses("host-0") and not refuses("host-1"), 30)
        time.sleep(5)
        for name in ["host-0"] + ([] if away else ["host-1"]):
            c.stop(name)
        for name in ("controller-0", "controller-1"):
            c.lose_controller(name)

        c.lose_store_and_restore(backup)
        c.start("controller-0", "host-0", "host-1")
        revoked = lambda: [each["name"] for each in c.ask("revocation", "list", *c.via(first))]
        is_up = lambda host: c.ask("host", "show", host, *c.via(first)).get("state") == "UP"
        assert wait(lambda: revoked() or (is_up("host-0") and is_up("host-1")), 60)
        print("revoked:", revoked())
        return bool(revoked())


finish(main)
