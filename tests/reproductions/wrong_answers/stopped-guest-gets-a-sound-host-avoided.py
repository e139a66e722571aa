"""An operator's `vm stop` of a guest that is migrating is held against the sound destination.

Trigger: two guests, from two sources, are switched off while they move to host-2. Nothing fails.

What happens: host-2 is shown as `avoided`, with a last failure ("the VM's process on the source died", or "on
host-2 ended: it gave no reason"), so it gets a VM
only if no other host has room. The time doubles with each such stop. A crash of the source's process does the same.

What should: only a host that failed to take a VM is avoided (P146; rollouts.md, the table of failures).

With --control each migration is cancelled before its guest is stopped.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL, PATIENT, cluster_with_images
from support.cluster import eventually
from support.real_guests import BOOT

GUEST = ("--memory", "128MiB", "--kernel", "kernel", "--initrd", "initrd", "--append", BOOT)


def shows():
    with cluster_with_images("--hosts", 3) as (cluster, _):
        moves = []
        for number in range(2):
            cluster.run("vm", "create", f"g{number}", "--on", f"host-{number}", *GUEST)
            cluster.run("vm", "create", f"other{number}", "--on", f"host-{number}", "--memory", "4MiB")
            cluster.run("host", "set", f"host-{number}", "--cap", "20Mbit/s")
        for number in range(2):
            moves.append(cluster.json("migrate", f"g{number}", "--to", "host-2", "--no-wait", *PATIENT)["name"])
        eventually(lambda: len(cluster.vm_processes("host-2")) == 2, "both copies")
        for number, move in enumerate(moves):
            if CONTROL:
                cluster.run("migration", "cancel", move)
            cluster.run("vm", "stop", f"g{number}", "--force")
        for move in moves:
            cluster.await_state("migration", move, "RELOCATED", "FAILED")
        host = cluster.json("host", "show", "host-2")
        print(cluster.run("host", "list").stdout, host.get("last_failure"))
        return bool(host.get("avoided") or host.get("last_failure"))


finish(shows)
