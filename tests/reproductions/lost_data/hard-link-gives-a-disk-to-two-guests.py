"""While guest "a" is stopped, "b" is created on a hard link to its disk. It starts, and overwrites what "a" had synced.

A disk that a VM writes should be that VM's alone, under any name. With --control "b" gets a copy instead.
"""

import os
import shutil

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest


def main():
    with cluster_with_images("--hosts", "1") as (cluster, images):
        (images / "a.raw").write_bytes(bytes(2**22))
        first = Guest(cluster, "a", "--disk", "a.raw")
        assert first.ask("write 1 11") == "ok"
        cluster.run("vm", "stop", "a", "--force")

        (shutil.copy if CONTROL else os.link)(images / "a.raw", images / "b.raw")
        second = Guest(cluster, "b", "--disk", "b.raw", "--no-wait")
        shown = cluster.await_state("vm", "b", "RUNNING", "FAILED")
        print("b is", shown["state"], shown.get("waiting_for", ""))
        if shown["state"] == "RUNNING":
            assert second.ask("write 1 22") == "ok"
        cluster.run("vm", "delete", "b")

        cluster.run("vm", "start", "a")
        answer = first.ask("read 1")
        print("a had synced 11, and now reads:", answer)
        return answer != "ok 11"


finish(main)
