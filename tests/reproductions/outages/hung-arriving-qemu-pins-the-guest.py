"""A destination's QEMU that hangs in the handover leaves its guest down for good, and no command ends that.

Trigger: the QEMU on the destination stands still (SIGSTOP; a disk that hangs as it is opened would do the same) just
as the grant arrives. Both hosts, their agents and the storage are well.

What happens: the guest runs nowhere and stays `in_doubt`, past the 20 s of limits.md and past the deadline. The advice
is to fence a host that is up. `migration cancel` and `vm stop --force` are accepted and do nothing, and `vm delete`
is refused.

What should: "A QEMU that hangs ends its migration after 20 s", or at least `vm stop --force` cuts the guest's power.

With --control QEMU is left alone.
"""

import os
import signal
import time

from rig.cluster import finish
from rig.powered_site import within
from rig.qemu_guests import CONTROL, cluster_with_images, held, qemus_of
from support.real_guests import Guest


def shows():
    with cluster_with_images() as (cluster, _):
        guest = Guest(cluster, "db")
        with held(cluster, "db", "host-1", "handover", "--pause-budget", "5s", "--deadline", "20s") as migration:
            [qemu] = qemus_of(cluster, "host-1")
            if not CONTROL:
                os.kill(qemu, signal.SIGSTOP)
        began = time.monotonic()
        within(30, lambda: cluster.json("migration", "show", migration)["state"] in ("COMPLETED", "FAILED"))
        cluster.run("migration", "cancel", migration, "--no-wait", status=None)
        cluster.run("vm", "stop", "db", "--force", "--no-wait")
        stopped = within(20, lambda: guest.shown()["state"] == "STOPPED")
        shown = guest.shown()
        print(f"After {time.monotonic() - began:.0f} s, a cancel and a cut of its power, db is {shown['state']}.")
        print(shown["waiting_for"], "| host-1 is", cluster.json("host", "show", "host-1")["state"])
        return not stopped


finish(shows)
