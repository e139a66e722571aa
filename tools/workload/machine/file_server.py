"""A model of one file server, which each host mounts through slow_mount.c. It needs root and libfuse3-dev."""

import collections
import mmap
import os
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

from .. import CannotRun

KINDS = "folder lookup restat open create read write sync link unlink mkdir close open_folder sync_folder list".split()
# An NFS client that keeps folders and positive names in its cache sends nothing for these, so the model is on the kind side.
FREE = {"folder", "restat", "open", "close", "open_folder", "sync_folder", "list"}

_WORDS_FOR_A_MOUNT = 16
_MOUNT_WITHIN_S = 10


def requests_in(counts: collections.Counter[str]) -> int:
    """Those that reach the server."""
    return sum(count for kind, count in counts.items() if kind not in FREE)


class FileServer:
    def __init__(self, folder: Path, place: Path, hosts: Iterable[str]) -> None:
        """It serves `folder`, and keeps its own files and the mounts in `place`."""
        self._folder, self._place, self._hosts = folder, place, list(hosts)
        self._clients: dict[str, subprocess.Popen[bytes]] = {}
        source = Path(__file__).with_name("slow_mount.c")
        build = 'cc -std=gnu2x -O2 "$0" -o "$1" $(pkg-config --cflags --libs fuse3)'
        if subprocess.run(["sh", "-c", build, source, place / "slow_mount"]).returncode != 0:
            raise CannotRun("a slow storage needs libfuse3-dev; run scripts/install workload")
        with open(place / "control", "w+b") as control:
            control.truncate(8 * _WORDS_FOR_A_MOUNT * (1 + len(self._hosts)))
            self._words = memoryview(mmap.mmap(control.fileno(), 0)).cast("q")
        self._words[3] = sum(1 << KINDS.index(kind) for kind in FREE)

    def mount(self, host: str) -> Path:
        path = self._place / f"mount-{host}"
        path.mkdir()
        arguments = [self._folder, path, self._place / "control", str(self._hosts.index(host))]
        client = self._clients[host] = subprocess.Popen([self._place / "slow_mount", *map(str, arguments)])
        give_up = time.monotonic() + _MOUNT_WITHIN_S
        while not os.path.ismount(path):
            if client.poll() is not None or time.monotonic() > give_up:
                raise CannotRun(f"cannot mount {path}; a slow storage needs root and /dev/fuse")
            time.sleep(0.01)
        return path

    def close(self) -> None:
        while self._clients:
            host, client = self._clients.popitem()
            subprocess.run(["umount", "--lazy", self._place / f"mount-{host}"])
            client.kill()

    def serve(self, delay_ms: float = 0, requests_s: int = 0) -> None:
        self._words[0], self._words[1] = int(delay_ms * 1000), requests_s

    def counts(self, *hosts: str) -> collections.Counter[str]:
        """By kind, for those hosts or for all."""
        total: collections.Counter[str] = collections.Counter()
        for index in map(self._hosts.index, hosts or self._hosts):
            total.update({kind: self._words[_WORDS_FOR_A_MOUNT * (1 + index) + at] for at, kind in enumerate(KINDS)})
        return total
