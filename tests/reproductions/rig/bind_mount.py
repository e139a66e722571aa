"""One host's own mount of a folder, which can turn read-only at any moment."""

import os
import subprocess


class BindMount:
    """Linux refuses to remount read-only while a file is open for writing, as an agent's may be at any time. So the
    mount is covered with one that is read-only already. Agents open the path afresh for each call."""

    def __init__(self, folder, path):
        self.path, self._read_only = str(path), f"{path}-read-only"
        self._sources, self._mounted = {"rw": folder, "ro": self._read_only}, []
        os.mkdir(self.path)
        os.mkdir(self._read_only)
        self._mount("bind,ro", folder, self._read_only)
        self.remount("rw")

    def remount(self, how):
        """`how` is "ro" or "rw"."""
        self._mount("bind", self._sources[how], self.path)

    def close(self):
        while self._mounted:
            subprocess.run(["umount", "--lazy", self._mounted.pop()])

    def _mount(self, options, source, path):
        # Were it shared, a mount that covers it would cover the other hosts' folder too.
        subprocess.run(["mount", "--make-private", "-o", options, source, path], check=True)
        self._mounted.append(path)
