"""A guest's only copy is ended, and it boots again, though its destination never ran it and had said so to itself.

Trigger: while the controllers are down, the source's agent is killed before it sends the grant. The destination drops
its copy. Its agent is then restarted (SIGTERM) before the controllers are back.

What happens: that no grant came was known only in the memory of that agent, which has itself ended baton-qemu. The
next agent refuses without saying so, and the source ends its good, paused copy. The guest loses its memory.

What should: the source resumes "if the destination says that it never ran the guest, which it can unless its
baton-qemu or its whole host was killed" (real-guests.md). No fault hit either.

With --control the destination's agent is not restarted.
"""

import os
import signal

from rig.cluster import finish
from rig.powered_site import within
from rig.qemu_guests import CONTROL, cluster_with_images, controllers_of, held
from support.real_guests import Guest


def shows():
    with cluster_with_images() as (cluster, _):
        guest = Guest(cluster, "db")
        boot = guest.stat().boot
        with held(cluster, "db", "host-0", "handover") as migration:
            os.kill(cluster.program("host-0")["pid"], signal.SIGSTOP)
        for program in (*controllers_of(cluster), "host-0"):
            cluster.kill(program)
        within(10, lambda: not cluster.vm_processes("host-1"))
        if not CONTROL:
            cluster.kill("host-1", signal.SIGTERM)
        cluster.run("up")
        cluster.await_state("migration", migration, "COMPLETED", "FAILED")
        cluster.await_state("vm", "db", "RUNNING")
        rebooted = guest.stat().boot != boot
        print("The guest has booted again." if rebooted else "The guest has kept its memory.")
        return rebooted


finish(shows)
