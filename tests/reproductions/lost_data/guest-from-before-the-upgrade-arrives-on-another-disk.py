"""A guest that has run since before the upgrade still arrives on a file that it never had open.

Trigger: every program has been upgraded, but the guest keeps its old baton-qemu until it moves. A new version of its
read-only base image is put under the same name, and another guest is started from that. The first is then moved.

What happens: the old source names no files, so the destination accepts any read-only disk that some QEMU has locked.
The other guest's lock will do. The migration is COMPLETED, and the running guest's disk has other contents.

What should: "A guest moves only onto the files that it has open" (real-guests.md).

With --control the second guest is not started, and the move is refused.
"""

import support.cluster
from rig.cluster import finish
from rig.half_upgraded import upgrade_all_but
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest
from support.releases import programs_of

RELEASE = "0ce8a3db"


def shows():
    support.cluster.PROGRAMS = programs_of(RELEASE)
    with cluster_with_images("--hosts", "2") as (cluster, images):
        (images / "base.raw").write_bytes((1).to_bytes(8, "little") * 2**18)
        guest = Guest(cluster, "db", "--disk", "base.raw,readonly")
        before = guest.ask("read 0")
        upgrade_all_but(cluster)
        (images / "next.raw").write_bytes((2).to_bytes(8, "little") * 2**18)
        (images / "next.raw").rename(images / "base.raw")
        if not CONTROL:
            Guest(cluster, "web", "--disk", "base.raw,readonly")
        assert guest.ask("read 0") == before == "ok 1", before
        moved = cluster.run("migrate", "db", "--to", "host-1", "--pause-budget", "5s", "--deadline", "30s", status=None)
        print(moved.stdout, moved.stderr)
        after = guest.ask("read 0")
        print(f"The guest read {before!r} from its disk, and now reads {after!r}.")
        return after != before


finish(shows)
