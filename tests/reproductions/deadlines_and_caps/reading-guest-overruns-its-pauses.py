"""A real guest reads a data disk with `dd bs=32M iflag=direct`. That disk's volume is sound and steady, and gives 40 MB/s; the guest's other disk and the
claims are on fast storage, and nothing is written. QEMU stops the vCPUs and then waits for the reads in flight, which no prediction counts and no watchdog
can cut short. So with no fault, pauses that were predicted at 35 ms last up to 900 ms. Each is undone, and tried again. The guest loses about 3 s where it
may lose 1, and the migration reports 1000 ms. A refusal without a long pause would pass. With --control the guest does not read. It needs /dev/fuse."""

import contextlib
import json
import os
import subprocess
import threading
import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from rig.slow_disk import serve
from rig.split_hosts import hide_named_namespaces
from support.real_guests import Guest, qemu_img

TIMED = True


class Volume:
    """Zeros, of which it gives 40 MB a second to all readers together."""

    def __init__(self):
        self.lock, self.free_at = threading.Lock(), 0.0

    def __len__(self):
        return 1 << 30

    def __getitem__(self, part):
        size = max(0, min(part.stop, len(self)) - part.start)
        with self.lock:
            self.free_at = done_at = max(self.free_at, time.monotonic()) + size / 40e6
        time.sleep(max(0, done_at - time.monotonic()))
        return bytes(size)


@contextlib.contextmanager
def on_a_volume(image, mount):
    mount.mkdir()
    image.touch()
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
    subprocess.run(["mount", "-i", "-t", "fuse", "-o", options, "volume", mount], pass_fds=[device], check=True)
    threading.Thread(target=serve, args=(device, image.name, Volume(), 0.001), daemon=True).start()
    subprocess.run(["mount", "--bind", mount / image.name, image], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", image, mount])


def pauses_in(history):
    """In milliseconds, from QEMU's word that the vCPUs have stopped to its word that they run."""
    halted, pauses = None, []
    for event in sorted(map(json.loads, history.read_text().split("\n")[:-1]), key=lambda event: event["t"]):
        if event["ev"] == "halted":
            halted = event["t"]
        elif event["ev"] == "run" and halted:
            pauses.append(round(1000 * (event["t_all"] - halted)))
            halted = None
    return pauses


def main():
    hide_named_namespaces()  # And so the mounts.
    with cluster_with_images("--hosts", 2) as (cluster, images), on_a_volume(images / "data.raw", cluster.dir / "fuse"):
        history = cluster.dir / "history"
        for host in ("host-0", "host-1"):
            cluster.restart(host, "--history", str(history))
        qemu_img("create", "-f", "raw", images / "db.raw", "64M")
        guest = Guest(cluster, "db", "--disk", "db.raw", "--disk", "data.raw,readonly", memory="192MiB")
        guest.stat()
        if not CONTROL:
            guest.type("while :; do dd if=/dev/vdb of=/dev/null bs=32M iflag=direct; done &")
        time.sleep(2)
        for _ in range(4):
            before = len(pauses_in(history))
            ended = cluster.json("migrate", "db", "--deadline", "20s", status=None)
            time.sleep(1.5)
            tally, pauses = cluster.json("migration", "show", ended["name"])["tally"], pauses_in(history)[before:]
            predicted, lost = (int(tally[field]) // 1000 for field in ("predicted_pause_us", "guest_lost_us"))
            print(f"{ended['state']}: pauses of {pauses} ms, {sum(pauses)} in all; predicted {predicted}, lost {lost}")
            # One could be a busy machine's doing.
            if sum(pause > 400 for pause in pauses_in(history)) >= 3:
                return True
        return False


finish(main)
