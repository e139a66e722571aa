"""A QEMU that hangs in precopy does not end its migration after 20 s.

Trigger: the destination's QEMU (with --source, the source's) stands still while the guest's memory is on its way.

What happens: nobody notices the destination's. The migration says "copying its state" until its deadline, though
another host is free. The source's ends the first attempt, but the next waits until the deadline, and blames a sound
host: "waiting for host-2 to make room for the VM".

What should: "A QEMU that hangs ends its migration after 20 s" (limits.md): it fails, or goes to another destination.

With --control QEMU is left alone.
"""

import os
import signal
import sys

from rig.cluster import finish
from rig.powered_site import within
from rig.qemu_guests import CONTROL, cluster_with_images, qemus_of
from support.cluster import eventually
from support.real_guests import Guest


def shows():
    with cluster_with_images() as (cluster, _):
        Guest(cluster, "db").stat()
        cluster.run("host", "set", "host-0", "--cap", "20Mbit/s")
        name = cluster.json("migrate", "db", "--no-wait", "--pause-budget", "20s", "--deadline", "10m")["name"]
        shown = lambda: cluster.json("migration", "show", name)
        eventually(lambda: int(shown().get("progress", {}).get("tally", {}).get("sent_bytes", 0)), "precopy")
        [qemu] = qemus_of(cluster, "host-0" if "--source" in sys.argv else shown()["destination"])
        if not CONTROL:
            os.kill(qemu, signal.SIGSTOP)
        cluster.run("host", "set", "host-0", "--cap", 0)
        # That is time for four attempts to give up on a source.
        patience_s = 100 if "--source" in sys.argv else 60
        ended = within(patience_s, lambda: shown()["state"] in ("COMPLETED", "FAILED"))
        migration = shown()
        print(f"It is {migration['state']}, in attempt {migration['attempts']}: {migration['waiting_for']}")
        return not ended


finish(shows)
