"""A guest's disk is whole and writable, but hosts cannot add a file to `images` itself: that is a mount of its own which is full, or with
--read-only, a read-only folder of golden images with a writable subfolder. The guest boots and runs. `vm restart` passes its checks and ends it,
and no host ever boots it again, since none can create images/.marks. 0.4.0 boots it, which --release shows.

It breaks "`vm restart` and a drain leave a guest running unless the checks of its next boot pass" (CHANGELOG.md), and "storage that is full
must not keep a guest from the disk that it already has" (image_users.cc, bases.h). With --control the folder has room.
"""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

from rig.cluster import finish, wait
from rig.qemu_guests import images
from rig.storages import CONTROL, quiet_cluster, say, shown
from support.real_guests import Guest, fill_with_images
from support.releases import programs_of
from support.upgrade import command_line_of


def mount(stack, folder, *arguments):
    subprocess.run(["mount", *arguments, folder], check=True)
    stack.callback(subprocess.run, ["umount", "--lazy", folder])


def main():
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(images()))
        mount(stack, folder, "-t", "tmpfs", "-o", "size=96M", "none")
        fill_with_images(folder)
        (folder / "disks").mkdir()
        if "--read-only" in sys.argv:
            mount(stack, folder / "disks", "-t", "tmpfs", "none")
        (folder / "disks/db.raw").write_bytes(bytes(8 << 20))
        if not CONTROL and "--read-only" in sys.argv:
            subprocess.run(["mount", "-o", "remount,ro", folder], check=True)
        elif not CONTROL:
            with contextlib.suppress(OSError), open(folder / "filler", "wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, os.statvfs(folder).f_bavail * 4096)
        if "--release" in sys.argv:
            stack.enter_context(command_line_of(programs_of("7f6ed569")))
        cluster = stack.enter_context(quiet_cluster("--images", folder, "--hosts", 2))
        guest = Guest(cluster, "db", "--disk", "disks/db.raw")
        assert guest.ask("write 1 11") == "ok"
        before = guest.qemu_pids()

        say(cluster, "vm", "restart", "db", "--timeout", "20s")
        runs = wait(lambda: shown(cluster, "vm", "db")["state"] == "RUNNING", 15)
        say(cluster, "vm", "show", "db")
        print("its QEMU was", before, "and is", guest.qemu_pids())
        return not runs


finish(main)
