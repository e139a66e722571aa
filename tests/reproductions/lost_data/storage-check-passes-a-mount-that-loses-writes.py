"""Each host has a FUSE mount of the storage that caches files' attributes, as GlusterFS does without --attribute-timeout=0. `baton storage
check` says that the mounts "do what Baton needs". A guest then syncs writes that grow its qcow2 image while it is being copied. Its
destination's QEMU is told the size that the file had before, so the guest reads zeros there. With --control nothing is cached. Needs bindfs.
"""

import contextlib
import shutil
import subprocess

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.cluster import PROGRAMS, baton, eventually
from support.real_guests import Guest, copying, qemu_img

BLOCKS = (50, 100, 200)


@contextlib.contextmanager
def mounted(storage, path):
    path.mkdir()
    options = f"attr_timeout={0 if CONTROL else 60},entry_timeout={0 if CONTROL else 60},negative_timeout=0"
    client = subprocess.Popen(
        ["bindfs", "-f", "--multithreaded", "--enable-lock-forwarding", "-o", options, storage, path]
    )
    try:
        eventually((path / "cluster-id").exists, "the mount", 30)
        yield path
    finally:
        client.kill()
        client.wait()
        subprocess.run(["umount", "--lazy", path], check=True)


def passes_the_check(one, other):
    with subprocess.Popen([PROGRAMS / "baton", "storage", "check", one], stderr=subprocess.PIPE, text=True) as first:
        first.stderr.readline()
        second = baton("storage", "check", other, "--join", first.stderr.readline().split()[-1], status=None)
        return first.wait() == second.returncode == 0


def main():
    with cluster_with_images("--hosts", 2) as (cluster, images), contextlib.ExitStack() as stack:
        storage = cluster.dir / "storage"
        qemu_img("create", "-f", "qcow2", images / "db.qcow2", "64M")
        (storage / "images").unlink()
        shutil.copytree(images, storage / "images")
        mounts = [stack.enter_context(mounted(storage, cluster.dir / f"mount-{i}")) for i in range(2)]
        if not passes_the_check(*mounts):
            assert not CONTROL
            return False
        for i, mount in enumerate(mounts):
            cluster.set_flag(f"host-{i}", "--storage-dir", str(mount))
            cluster.restart(f"host-{i}")

        guest = Guest(cluster, "db", "--disk", "db.qcow2")
        assert guest.ask("write 1 11") == "ok"
        with copying(cluster, "db") as migration:
            for block in BLOCKS:
                assert guest.ask(f"write {block} 22") == "ok"
        print("the migration is", cluster.await_state("migration", migration, "COMPLETED", "FAILED")["state"])
        answers = [guest.ask(f"read {block}") for block in BLOCKS]
        print("It synced 22 in each block, and reads:", answers)
        return set(answers) != {"ok 22"}


finish(main)
