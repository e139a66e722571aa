"""A node's disk: a directory that can be emptied or put back as it was, and a filesystem that can lose power."""

import contextlib
import fcntl
import os
import shutil
import struct
import time

from .. import CannotRun
from . import linux

_EXT4_IOC_SHUTDOWN = 0x8004587D
_WITHOUT_FLUSHING_THE_LOG = struct.pack("I", 2)


class Disk:
    """Only `cut_power` is quick. Call the rest from a thread, and while none of the node's processes lives."""

    def __init__(self, root):
        self.data = root / "data"
        self.data.mkdir(mode=0o700, parents=True, exist_ok=True)

    def replace_contents(self, copy=None):
        shutil.rmtree(self.data)
        if copy:
            shutil.copytree(copy, self.data, copy_function=_copy_sparsely)
        self.data.mkdir(mode=0o700, exist_ok=True)

    def restore_power(self):
        pass


class LoopDisk(Disk):
    """An ext4 filesystem of its own. Shutting it down without flushing its log drops what was not synced."""

    def __init__(self, root, size):
        self._root = root
        self._image = root.with_name(root.name + ".img")
        root.mkdir(parents=True)
        with open(self._image, "wb") as image:
            image.truncate(size)
        lazily = "nodiscard,lazy_itable_init=1,lazy_journal_init=1"
        linux.run_tool("mkfs.ext4", "-q", "-F", "-m0", "-N65536", "-Jsize=16", "-E", lazily, self._image)
        self._mount()
        super().__init__(root)
        linux.sync_filesystem(self._mounted)

    def cut_power(self):
        # Only ever through the descriptor that _mount checked: by path, this could stop the machine's own disk.
        mounted, self._mounted = self._mounted, None
        if mounted is not None:
            fcntl.ioctl(mounted, _EXT4_IOC_SHUTDOWN, _WITHOUT_FLUSHING_THE_LOG)
            os.close(mounted)

    def restore_power(self):
        if self._mounted is not None:
            return
        for _ in range(100):  # A snapshot may still be reading it.
            with contextlib.suppress(CannotRun):
                linux.run_tool("umount", self._root)
                break
            time.sleep(0.05)
        self._mount()

    def replace_contents(self, copy=None):
        super().replace_contents(copy)
        linux.run_tool("sync", "--file-system", self._root)

    def _mount(self):
        linux.run_tool("mount", "-o", "loop,noinit_itable", self._image, self._root)
        mounted = os.open(self._root, os.O_RDONLY | os.O_DIRECTORY)
        if os.fstat(mounted).st_dev == os.stat(self._root.parent).st_dev:
            raise CannotRun(f"mounting a loop device on {self._root} had no effect")
        self._mounted = mounted


def snapshot(directory, copy, previous=None):
    """Copies a directory that is in use. Files that have not changed since the `previous` copy are shared with it."""
    copy.mkdir(mode=0o700, parents=True)
    with contextlib.suppress(OSError):
        # In order of name, which takes etcd's database before its log, as a consistent copy needs.
        for entry in sorted(directory.iterdir()):
            earlier = previous and previous / entry.name
            with contextlib.suppress(OSError):  # It was removed meanwhile, or the power went.
                if entry.is_dir():
                    snapshot(entry, copy / entry.name, earlier)
                elif earlier and earlier.exists() and earlier.stat().st_mtime_ns == entry.stat().st_mtime_ns:
                    os.link(earlier, copy / entry.name)
                else:
                    _copy_sparsely(entry, copy / entry.name)


def _copy_sparsely(source, target):
    with open(source, "rb") as reader, open(target, "wb", buffering=0) as writer:
        before = os.fstat(reader.fileno())
        writer.truncate(before.st_size)
        offset = 0
        with contextlib.suppress(OSError):  # SEEK_DATA fails after the last data.
            while offset < before.st_size:
                offset = writer.seek(os.lseek(reader.fileno(), offset, os.SEEK_DATA))
                length = os.lseek(reader.fileno(), offset, os.SEEK_HOLE) - offset
                offset += os.sendfile(writer.fileno(), reader.fileno(), offset, length) or length
    os.chmod(target, before.st_mode)
    os.utime(target, ns=(before.st_atime_ns, before.st_mtime_ns))
