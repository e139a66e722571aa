"""On sound but slow storage, an idle real guest with no disk can no longer be moved.

Trigger: it takes the hosts about a second to write a claim (bindfs --write-rate). Nothing fails or hangs.

What happens: the source adds the time of its own claim to what the handover needs, but only after it has paused the
guest and sent all its state. So each attempt pauses the guest in vain, and the migration fails with pause_budget.
With --destination only that host's mount is slow, and the guest moves, but is paused for longer than its budget.

What should: no shared storage is on the path of a pause, so the guest moves within its budget, as it did. Or else it
is refused before any pause, as it is when other things that are known beforehand do not fit.

With --control the mounts are not slowed.
"""

import contextlib
import subprocess
import sys

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.cluster import eventually
from support.real_guests import Guest

TIMED = True


def shows():
    with cluster_with_images("--hosts", "2") as (cluster, _), contextlib.ExitStack() as undo:
        for host in ["host-1"] if "--destination" in sys.argv else ["host-0", "host-1"]:
            path = cluster.dir / f"mount-{host}"
            path.mkdir()
            fresh = ("-o", "attr_timeout=0,entry_timeout=0,negative_timeout=0")
            slow = [] if CONTROL else ["--write-rate=200"]
            subprocess.run(["bindfs", "--multithreaded", *fresh, *slow, cluster.dir / "storage", path], check=True)
            undo.callback(subprocess.run, ["umount", "--lazy", path])
            cluster.set_flag(host, "--storage-dir", str(path))
            cluster.restart(host)
        Guest(cluster, "db").stat()
        name = cluster.json("migrate", "db", "--to", "host-1", "--deadline", "60s", "--no-wait")["name"]
        migration = cluster.await_state("migration", name, "COMPLETED", "FAILED")
        print(cluster.run("migration", "show", name, status=None).stdout)
        print("Bytes in each claim:", [each.stat().st_size for each in cluster.dir.glob("storage/vms/db/[0-9]*")])
        tally = eventually(lambda: cluster.await_state("migration", name, migration["state"]).get("tally"), "its tally")
    if migration["state"] == "FAILED":
        return int(tally.get("pauses_undone", 0)) > 1
    return int(tally["pause_us"]) > 300_000


finish(shows)
