"""A mount of the guests' storage whose client can be stopped or killed."""

import shutil
import subprocess

from support.cluster import eventually


class OwnMount:
    """Gives one host a FUSE mount of the guests' storage, with the images in it."""

    def __init__(self, cluster, images, host):
        self.cluster, self.images, self.host = cluster, images, host
        self.storage, self.path = cluster.dir / "storage", cluster.dir / "mount"

    def __enter__(self):
        (self.storage / "images").unlink()
        shutil.copytree(self.images, self.storage / "images")
        self.path.mkdir()
        self.mount()
        self.cluster.set_flag(self.host, "--storage-dir", str(self.path))
        self.cluster.restart(self.host)
        return self

    def __exit__(self, *_):
        self.unmount()

    def mount(self):
        uncached = "attr_timeout=0,entry_timeout=0,negative_timeout=0"
        self.client = subprocess.Popen(["bindfs", "-f", "-o", uncached, self.storage, self.path])
        eventually((self.path / "cluster-id").exists, "the mount", 30)

    def unmount(self):
        self.client.kill()
        self.client.wait()
        subprocess.run(["umount", "--lazy", self.path], check=True)
