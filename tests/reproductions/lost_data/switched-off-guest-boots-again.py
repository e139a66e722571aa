"""A guest that has switched itself off is booted again.

Trigger: while the controllers are down, the guest powers off. Its agent is restarted before they are back.

What happened: the agent ended baton-qemu at once, and knew of the power-off only in its memory. The next agent took the
missing process for a crash.

What should: "A guest that switches itself off is `stopped` too" (real-guests.md).

With --control the agent is not restarted.
"""

import signal

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images, controllers_of
from support.cluster import eventually
from support.real_guests import Guest


def shows():
    with cluster_with_images() as (cluster, _):
        guest = Guest(cluster, "db")
        guest.stat()
        for controller in controllers_of(cluster):
            cluster.kill(controller)
        cluster.run("vm", "console", "db", "--run-dir", cluster.dir / "host-0/run", input="poweroff -f\n")
        eventually(lambda: not cluster.vm_processes("host-0"), "the guest's processes to exit")
        if not CONTROL:
            cluster.kill("host-0", signal.SIGTERM)
        cluster.run("up")
        eventually(lambda: guest.qemu_pids() or guest.shown()["state"] == "STOPPED", "the guest to boot or be stopped")
        booted = bool(guest.qemu_pids())
        print("The guest has booted again." if booted else "The guest is stopped.")
        return booted


finish(shows)
