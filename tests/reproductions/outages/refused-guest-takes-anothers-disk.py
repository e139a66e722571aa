"""A guest that never starts takes a running guest's read-only disk, which then can neither move nor restart.

Trigger: "web" runs with `--disk shared.raw,readonly`. Somebody creates "typo" with the same image and forgets
`,readonly`. QEMU refuses to start it, and it is deleted. There is no fault.

What happens: the refused start has left shared.raw.owner naming "typo". Every host now refuses "web": its host cannot
be drained, and after `vm stop` and `vm start` it stays down.

What should: a guest that cannot start harms no other. "web" moves and restarts as before.

With --control the second guest says `,readonly` too.
"""

import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest


def shows():
    with cluster_with_images() as (cluster, images):
        (images / "shared.raw").write_bytes(bytes(2**22))
        web = Guest(cluster, "web", "--disk", "shared.raw,readonly")
        web.stat()

        disk = "shared.raw,readonly" if CONTROL else "shared.raw"
        created = cluster.run("vm", "create", "typo", "--disk", disk, "--memory", "32MiB", status=None)
        print("vm create typo:", created.returncode, created.stderr.strip())
        cluster.run("vm", "delete", "typo", status=None)
        assert "typo" not in cluster.listing()

        moved = cluster.run("migrate", "web", "--pause-budget", "20s", "--deadline", "15s", status=None)
        print("migrate web:", moved.returncode, moved.stdout.strip().splitlines()[-1:])

        cluster.run("vm", "stop", "web")
        started = cluster.run("vm", "start", "web", status=None)
        print("vm start web:", started.returncode)
        give_up = time.monotonic() + 10
        while (shown := web.shown())["state"] != "RUNNING" and time.monotonic() < give_up:
            time.sleep(0.2)
        print("web is", shown["state"], shown.get("waiting_for", ""))
        return moved.returncode != 0 or shown["state"] != "RUNNING"


finish(shows)
