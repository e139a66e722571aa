"""One idle real guest with an overlay moves with default settings. The shared storage is sound and steady. After the grant, where no watchdog
helps, the destination's QEMU reads the header and tables of the overlay and of each base again, and rewrites and syncs UEFI's variables.
None of that is in the predicted pause, so every pause overruns 300 ms with no fault, and the migration is complete. That breaks promise 5.
A refusal would pass. By default the guest has one disk over a chain of five bases, and a request takes 10 ms. With --uefi it is the guest of
cloud-images.md (an overlay, its base, a CD-ROM and UEFI) at 14 ms. With --control it has one raw disk. It needs libfuse3-dev."""

import sys
from pathlib import Path

from rig.uefi import add_uefi
from rig.cluster import finish, wait
from rig.slow_storage import REAL, SlowStorage
from support.real_guests import fill_with_images, qemu_img

TIMED = True
UEFI = "--uefi" in sys.argv


def make_guest(images):
    if "--control" in sys.argv:
        qemu_img("create", "-f", "raw", images / "db.raw", "1G")
        return *REAL, "--disk", "db.raw"
    chain = [f"base{number}.qcow2" for number in range(1 if UEFI else 5)]
    qemu_img("create", "-f", "qcow2", images / chain[-1], "1G")
    for image, base in reversed(list(zip(["db.qcow2", *chain], chain))):
        qemu_img("create", "-f", "qcow2", "-b", base, "-F", "qcow2", images / image)
    disk = ("--disk", ",base=".join(["db.qcow2", *chain]))
    if not UEFI:
        return *REAL, *disk
    add_uefi(images)
    qemu_img("create", "-f", "raw", images / "seed.iso", "1M")
    return *disk, "--disk", "seed.iso,cdrom", "--uefi", "ovmf.fd,vars=db.vars", "--memory", "128MiB"


def main():
    with SlowStorage(2, real=True) as c:
        images = Path(c.dir, "storage/images")
        images.unlink()
        images.mkdir()
        c.run("vm", "create", "db", "--on", "host-0", *make_guest(fill_with_images(images)))
        ready = "Shell>" if UEFI else "baton-guest is ready"
        assert wait(lambda: ready in open(f"{c.dir}/host-0/run/db/console.log", errors="replace").read(), 100)
        c.serve(delay_ms=14 if UEFI else 10)
        pauses = []
        for _ in range(4):
            name = c.json("migrate", "db", "--deadline", "20s", "--no-wait")["name"]
            assert wait(lambda: c.json("migration", "show", name)["state"] in ("COMPLETED", "FAILED"), 40)
            assert wait(lambda: not c.json("vm", "show", "db")["migration"], 10)
            migration = c.json("migration", "show", name)
            tally = migration["tally"]
            pauses.append(int(tally["pause_us"]) // 1000)
            print(
                migration["state"],
                f"paused for {pauses[-1]} ms, predicted {int(tally['predicted_pause_us']) // 1000}",
                migration.get("failure", {}).get("detail", ""),
            )
        # One or two could be a busy machine's doing.
        return sum(pause > 300 for pause in pauses) >= 3


finish(main)
