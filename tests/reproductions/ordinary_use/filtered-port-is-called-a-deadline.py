"""A firewall drops calls to a destination's migration port. Each attempt ends with "no answer from" that address, but the
migration fails with `deadline`, and advises a look at the host's connection to a controller, which is sound.
With --control the firewall rejects the calls instead, and the failure is `peer_lost`."""

from rig.cluster import finish
from rig.everyday import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.close_migration_port(["host-1"], silently=not CONTROL)
        # The reason is right if the deadline happens to fall between two attempts.
        for deadline in ("5s", "6s", "8s"):
            assert c.conclude("migrate", "db", "--deadline", deadline).returncode == 1
            failure = c.json("migration", "show", "db")["failure"]
            if failure["reason"] != "REASON_PEER_LOST" and "no answer" not in failure["detail"]:
                return True
        return False


finish(main)
