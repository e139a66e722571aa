"""After a restore, a migration that was reported COMPLETED is reported FAILED, and a cancelled one moves its VM.

A backup is taken while two migrations run. One then completes, and its VM is moved on to a third host. The other is cancelled,
and reported FAILED. The store is lost and restored, as the runbook says. Baton decides both again: it says that the first failed,
with `peer_lost` although no host was lost, and it carries out the second, pausing and moving a VM against a confirmed cancel.
docs/design.md, promises 4 and 6; docs/limits.md admits it. It is mended if neither outcome is contradicted, for instance if both
are reported as unknown and nothing moves. With --control, the backup is taken after both have ended.
"""

import sys

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site

SLOW = (*SMALL, "--devices", 1, "--load", "4s")
# The reasons that say that the VM did not move.
FAILURES = [
    "REASON_" + each
    for each in "CANCELLED CHECKSUM DEADLINE DEVICE INCOMPATIBLE LEGACY_REGROWTH NO_CAPACITY PAUSE_BUDGET PEER_LOST STALLED".split()
]


def main():
    with Site("--hosts", 3) as site:
        show = lambda name: site.ask("migration", "show", name)
        backup, control = site.top + "/backup", "--control" in sys.argv
        for vm in ("moved", "stayed"):
            site.run("vm", "create", vm, "--on", "host-0", *SLOW)
        first, second = (site.json("migrate", vm, "--to", "host-1", "--no-wait")["name"] for vm in ("moved", "stayed"))
        assert wait(lambda: show(first).get("state") == show(second).get("state") == "RUNNING", 3)
        if not control:
            site.run("cluster", "backup", backup)
        site.run("migration", "cancel", second)
        assert wait(lambda: (show(first).get("state"), show(second).get("state")) == ("COMPLETED", "FAILED"), 20)
        site.run("migrate", "moved", "--to", "host-2")
        assert site.runners("stayed") == ["host-0"]
        if control:
            site.run("cluster", "backup", backup)

        site.lose_store_and_restore(backup)
        over = lambda name: show(name).get("state") not in (None, "QUEUED", "RUNNING", "CLEANING_UP")
        assert wait(lambda: site.ask("cluster", "show").get("state") == "READY", 30), "the cluster is not back"
        wait(lambda: over(first) and over(second), 25)
        reason = show(first).get("failure", {}).get("reason")
        print(f"reported COMPLETED, and now {show(first).get('state')} {reason or ''}")
        print(
            f"cancelled and reported FAILED, and now {show(second).get('state')}; its VM runs on {site.runners('stayed')}"
        )
        return reason in FAILURES or site.runners("stayed") != ["host-0"]


finish(main)
