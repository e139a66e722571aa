"""A guest frees 200 MiB just after its migration has begun, before any of it has been sent, and its source gives that memory back. The manual says that
freed memory "goes back to the host and is not sent", and that pages of zeros are left out. All of it crosses the link, as zeros and uncompressed,
which is many times more than if the guest had kept it. The destination then holds it too, for good, since a guest reports a page only once.
With --control the guest frees it before the migration. With --keep it never frees it. With --slow-link the cap is 14 Mbit/s
and the deadline is the default, which allows only for a first copy."""

import os
import sys
import time
from pathlib import Path

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.cluster import eventually
from support.real_guests import Guest

MIB = 1 << 20
SLOW = "--slow-link" in sys.argv


def allocated(guest):
    [qemu] = guest.qemu_pids()
    [memory, *_] = (each for each in Path(f"/proc/{qemu}/fd").iterdir() if "guest-memory" in os.readlink(each))
    return memory.stat().st_blocks * 512 // MIB


def main():
    with cluster_with_images("--hosts", 2) as (cluster, _):
        guest = Guest(cluster, "db", memory="384MiB")
        guest.stat()
        assert guest.succeeds("mount -t ramfs junk /tmp && yes $(seq 999) | dd of=/tmp/a bs=1M count=1 iflag=fullblock")
        assert guest.succeeds("cat $(yes /tmp/a | head -200) >/tmp/b")
        [source], full = guest.qemu_pids(), allocated(guest)
        guest.qemu_pids = lambda: [source]

        def free():
            assert guest.succeeds("umount /tmp")
            eventually(lambda: allocated(guest) < full - 160, "the guest to report its free pages")

        if CONTROL:
            free()
        cluster.run("host", "set", "host-0", "--cap", "400kbit/s")
        deadline = () if SLOW else ("--deadline", "1h")
        name = cluster.json("migrate", "db", "--no-wait", "--pause-budget", "20s", *deadline)["name"]
        tally = lambda: cluster.json("migration", "show", name).get("progress", {}).get("tally", {})
        eventually(lambda: int(tally().get("sent_bytes", 0)) > 200_000, "the copy to be under way")
        if not CONTROL and "--keep" not in sys.argv:
            free()
        left = allocated(guest)
        print(f"the source held {full} MiB, and now {left}; {int(tally()['sent_bytes']) // MIB} MiB have been sent")
        cluster.run("host", "set", "host-0", "--cap", "14Mbit/s" if SLOW else "400Mbit/s")
        over = lambda: (shown := cluster.json("migration", "show", name))["state"] in ("COMPLETED", "FAILED") and shown
        ended = eventually(lambda: time.sleep(1) or over(), "its end", 300)
        print(f"it is {ended['state']} after {(int(ended['finished_at']) - int(ended['started_at'])) // 1000} s")
        if ended["state"] == "FAILED":
            print(ended["failure"]["detail"])
            return True
        del guest.qemu_pids
        eventually(lambda: len(guest.qemu_pids()) == 1, "the source's QEMU to end")
        ended = eventually(
            lambda: (m := cluster.json("migration", "show", name)["tally"])["pause_us"] != "0" and m, "its tally"
        )
        sent, saved = (int(ended[field]) // MIB for field in ("sent_bytes", "saved_bytes"))
        print(f"it sent {sent} MiB, of which {sent - saved} crossed the link; the destination holds {allocated(guest)}")
        return sent > left + 100


finish(main)
