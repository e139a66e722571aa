"""A guest that switches itself off is booted again, if its last move has yet to be recorded.

Trigger: the controllers go down during a migration that is armed, so the guest moves without them. Any time before
they are back, the guest switches itself off. No agent restarts, and no process of the guest is killed.

What happens: the destination, now without a process, refuses the attempt as if its copy had crashed. The source
drops its stale copy and boots the guest, and the migration then moves that new boot.

What should: "A guest that switches itself off is `stopped` too", and "if it stops while it migrates, the migration
moves it as it is" (real-guests.md).

With --control the controllers stay up.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images, controllers_of, held, qemus_of
from support.cluster import eventually
from support.real_guests import Guest


def shows():
    with cluster_with_images() as (cluster, _):
        guest = Guest(cluster, "db")
        guest.stat()
        with held(cluster, "db", "host-0", "paused") as migration:
            for controller in () if CONTROL else controllers_of(cluster):
                cluster.kill(controller)
        if CONTROL:
            cluster.await_state("migration", migration, "COMPLETED")
        guest.shown = lambda: {"host": "host-1"}
        guest.stat()
        cluster.run("vm", "console", "db", "--run-dir", cluster.dir / "host-1/run", input="poweroff -f\n", status=None)
        eventually(lambda: not qemus_of(cluster, "host-1"), "the guest to switch itself off", 40)
        cluster.run("up")
        print(cluster.await_state("migration", migration, "COMPLETED", "RELOCATED", "FAILED")["state"])
        state = cluster.await_state("vm", "db", "RUNNING", "STOPPED")["state"]
        print(cluster.run("vm", "show", "db").stdout, cluster.run("events", "--vm", "db").stdout)
        return state == "RUNNING"


finish(shows)
