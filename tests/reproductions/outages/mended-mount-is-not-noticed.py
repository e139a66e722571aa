"""An empty host has another storage of the cluster mounted by mistake, and then the right one again. It stays in the wrong pool.

`host show` goes on giving the wrong storage's id, and a drain fails as `incompatible` although the host has room and the right folder. The agent
looks at its folder only when it has a call to make, and no VM of the right pool is sent to it. docs/install.md: "The agent goes on by
itself once the folder is back"; the runbook: "The agent need not restart".
With --control the agent is restarted after the repair. Needs root.
"""

import subprocess
import tempfile
import time
from pathlib import Path

from rig.cluster import finish, wait
from rig.qemu_guests import CONTROL, cluster_with_images
from support.cluster import SMALL, baton


def shows():
    with cluster_with_images("--hosts", 2) as (cluster, _), tempfile.TemporaryDirectory() as top:
        mount, second = Path(top, "mount"), Path(top, "second")
        mount.mkdir(), second.mkdir()
        baton("storage", "create", second, "--cluster-id", cluster.flag("controller-0", "--cluster-id"))
        storage_of = lambda host: cluster.json("host", "show", host).get("storage", {}).get("id")
        cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
        subprocess.run(["mount", "--make-private", "--bind", second, mount], check=True)
        try:
            cluster.set_flag("host-1", "--storage-dir", str(mount))
            cluster.restart("host-1")
            assert wait(lambda: storage_of("host-1") not in (None, storage_of("host-0")), 30)
            subprocess.run(["umount", "--lazy", mount], check=True)
            subprocess.run(["mount", "--make-private", "--bind", cluster.dir / "storage", mount], check=True)
            if CONTROL:
                cluster.restart("host-1")
            began = time.monotonic()
            wait(lambda: time.sleep(1) or storage_of("host-1") == storage_of("host-0"), 60)
            print(
                f"after {time.monotonic() - began:.0f} s host-1 has",
                storage_of("host-1"),
                "and its folder says",
                (mount / "storage-id").read_text(),
            )
            drain = cluster.run("drain", "host-0", "--timeout", "30s", status=None)
            print(drain.stdout, drain.stderr)
            return drain.returncode != 0
        finally:
            subprocess.run(["umount", "--lazy", mount])


finish(shows)
