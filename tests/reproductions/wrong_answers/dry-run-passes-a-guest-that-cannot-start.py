"""A guest was created with a mistyped image, and is `failed` on every host. A dry run of its host's drain says that it would move.

"Where it cannot tell, it says no", but this exits with 0, and the drain ends incomplete. With --control the image exists.
"""

import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, PATIENT, cluster_with_images


def shows():
    with cluster_with_images() as (cluster, images):
        (images / "db.raw").write_bytes(bytes(1 << 20))
        cluster.run("vm", "create", "db", "--disk", "db.raw" if CONTROL else "bd.raw", "--memory", "32MiB", status=None)
        time.sleep(3)
        host = cluster.host_of("db")
        dry_run, drain = (cluster.run("drain", host, *PATIENT, *flag, status=None) for flag in (["--dry-run"], []))
        print(dry_run.stdout, drain.stdout[-400:])
        return (dry_run.returncode, drain.returncode) == (0, 1)


finish(shows)
