"""A mount of the guests' storage that can fail. bindfs stands for the file server, and passes each call to a folder."""

import collections
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from .. import CannotRun, schema
from . import linux


def check_machine() -> None:
    if not shutil.which("bindfs") or not os.path.exists("/dev/fuse"):
        raise CannotRun("a fault of the storage needs FUSE and bindfs; run scripts/install fencing")


class SharedStorage:
    """To a fault it is both a node and that node's network. The runner must never touch the mount, which may hang."""

    name = role = schema.STORAGE

    def __init__(self, folder: Path) -> None:
        # `drop` covers the folder above it, which needs no answer from the server.
        self.mount = folder.with_name(f"{folder.name}-client") / "mount"
        self.faults: collections.Counter[str] = collections.Counter()
        self.mount.mkdir(parents=True)
        self._server = subprocess.Popen(["bindfs", "-f", "--multithreaded", folder, self.mount])
        while not self.mount.is_mount():
            if self._server.poll() is not None:
                raise CannotRun(f"bindfs could not mount {folder}")
            time.sleep(0.01)

    def freeze(self) -> None:
        """Every call waits, on files that are open too, as on a hard NFS mount."""
        self._server.send_signal(signal.SIGSTOP)

    def thaw(self) -> None:
        self._server.send_signal(signal.SIGCONT)

    def start(self) -> None:
        """No fault ends its server."""

    def drop(self, _name: str, **_directions: None) -> Callable[[], object]:
        """Every path fails at once, as if nothing were mounted. Open files go on working. Returns the undoing."""
        linux.run_tool("mount", "--no-canonicalize", "-t", "tmpfs", "-o", "ro", "away", self.mount.parent)
        return lambda: linux.run_tool("umount", "--no-canonicalize", "--lazy", self.mount.parent)
