"""The mode of a running guest's base is changed (`chmod a-w`, as a careful operator would), and the base takes a while to read. The guest then never moves.
Each destination's process reads the whole base before it answers anything, is killed for its silence, and keeps nothing, so the next begins again.
The failure blames a sound host.

It breaks "after any change of a base's times or owner, the next boot or move waits until it has been read again" (cloud-images.md). The silence
that is allowed is a sixth of the deadline, and 20 s at most: 2 GiB at 1 Gbit/s. Here the base is sparse but has data in every MiB.
With --control the mode is left alone.
"""

import json
import time

from rig.cluster import finish, wait
from rig.imports import overlay
from rig.qemu_guests import CONTROL, cluster_with_images
from rig.storages import say
from support.real_guests import Guest


def main():
    with cluster_with_images("--hosts", 2) as (cluster, images):
        with open(images / "base.raw", "wb") as base:
            for piece in range(1, 5 << 10):
                base.seek((piece << 20) - 1)
                base.write(b"x")
        overlay(images / "db.qcow2", "base.raw")
        guest = Guest(cluster, "db", "--disk", "db.qcow2,base=base.raw")
        began = time.monotonic()
        assert wait(lambda: json.loads((images / "db.qcow2.bases").read_text())["bases"][0]["digest"], 150)
        reading = time.monotonic() - began
        print(f"The base takes {reading:.0f} s to read")
        assert guest.ask("write 1 11") == "ok"

        if not CONTROL:
            (images / "base.raw").chmod(0o444)
        moved = say(cluster, "migrate", "db", "--pause-budget", "20s", "--deadline", "45s")
        events = say(cluster, "events", "--vm", "db")
        return moved.returncode != 0 and "did not answer" in moved.stdout + moved.stderr + events.stdout


finish(main)
