"""No fault. A VM holds up a drain, and its owner says to delete it. `vm delete` is refused, and says to cancel the
migration. The drain starts another within a second, so the next `vm delete` is refused in the same words.
With --control the migration is not a drain's."""

import time

from rig.cluster import finish, wait
from rig.everyday import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "slow", "--on", "host-0", *SMALL, "--devices", 1, "--load", "100s")
        c.run(*(("migrate", "slow") if CONTROL else ("drain", "host-0")), "--no-wait")
        assert wait(lambda: c.ask("migration", "show", "slow").get("state") == "RUNNING", 10)
        for _ in range(4):
            refusal = c.conclude("vm", "delete", "slow")
            if refusal.returncode == 0 or "drain" in refusal.stderr:
                return False
            c.conclude("migration", "cancel", "slow")
            time.sleep(2)  # To type the command again.
        return True


finish(main)
