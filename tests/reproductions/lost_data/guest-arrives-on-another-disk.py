"""A migration puts a running guest on another disk than the one it left, and is reported complete.

Trigger: a guest's disk is named by a link within the folder of images, db.raw -> db-1.raw. While it runs, the link is
pointed at db-2.raw, ready for its next boot. (With --rename there is no link, and a copy that was made earlier is
renamed over the image, as rsync does.) Later the guest is migrated. There is no fault.

What happens: the guest keeps its open file, and goes on confirming synced writes. The destination opens the name
afresh, and nothing checks that it is the same file. The guest arrives, with its memory and without a boot, on a disk
that lacks what it had synced.

What should: the guest keeps its disk, or the migration is refused and the guest runs on at its source.

With --control the name is left alone.
"""

import shutil
import sys

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest

BY_RENAME = "--rename" in sys.argv


def shows():
    with cluster_with_images() as (cluster, images):
        (images / ("db.raw" if BY_RENAME else "db-1.raw")).write_bytes(bytes(2**22))
        if not BY_RENAME:
            (images / "db.raw").symlink_to("db-1.raw")
        guest = Guest(cluster, "db", "--disk", "db.raw")
        boot = guest.stat().boot

        shutil.copy(images / "db.raw", images / "db-2.raw")
        if not CONTROL:
            (images / "next").symlink_to("db-2.raw")
            (images / ("db-2.raw" if BY_RENAME else "next")).rename(images / "db.raw")
        assert guest.ask("write 1 11") == "ok" and guest.ask("read 1") == "ok 11"

        moved = cluster.run("migrate", "db", "--pause-budget", "20s", "--deadline", "40s", status=None)
        answer = guest.ask("read 1")
        print(f"migrate exited with {moved.returncode}; same boot: {guest.stat().boot == boot}.")
        print(f"The guest had synced 11, and now reads: {answer}")
        return answer != "ok 11"


finish(shows)
