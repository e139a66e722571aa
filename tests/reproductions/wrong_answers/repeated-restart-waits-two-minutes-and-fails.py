"""`baton --idempotency-key KEY vm restart web` is run twice, as a job that is retried would. The second rightly restarts
nothing. But it waits for two minutes, says that the VM has not started again, and exits with 1, though the VM has run all
along. It should exit with 0 at once. With --control the second has another key."""

import time

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site


def main():
    with Site() as site:
        site.run("vm", "create", "web", *SMALL)
        site.run("--idempotency-key", "job-1", "vm", "restart", "web")
        began = time.monotonic()
        repeat = site.say("--idempotency-key", "job-2" if CONTROL else "job-1", "vm", "restart", "web")
        print(f"it took {time.monotonic() - began:.0f} s")
        assert site.listing()["web"][0] == "RUNNING"
        return repeat.returncode == 1


finish(main)
