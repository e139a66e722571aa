"""The files that the processes of a run append their events to (docs/records.md): writing, following, and sorting."""

import heapq
import json
import os
import re
import time
from pathlib import Path

# Writers to one file share a lock, and one that is preempted while it holds that stops all the others.
_FILES_FOR_HOSTS = 24


def _line(event):
    return json.dumps(event, separators=(",", ":")) + "\n"


def make_files_for_hosts(path):
    """Returns more files, which belong to the history at `path`. Call it before anything follows that."""
    files = [Path(f"{path}.{number}") for number in range(_FILES_FOR_HOSTS)]
    for file in files:
        file.touch(0o600)
    return files


def _files(path):
    return [path, *Path(path).parent.glob(f"{Path(path).name}.[0-9]*")]


class History:
    def __init__(self, path):
        self.path = path
        self._file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)

    def record(self, ev, t=None, **fields):
        """One write, so that events of different processes never mix."""
        os.write(self._file, _line({"t": time.monotonic() if t is None else t, "ev": ev, **fields}).encode())


class Tail:
    """Follows some kinds of event, without paying to parse the rest."""

    def __init__(self, path, kinds, offset=0):
        self._partial = {open(file, "rb", buffering=0): b"" for file in _files(path)}
        next(iter(self._partial)).seek(offset)
        self._wanted = re.compile(rb'"ev":"(?:%b)"' % "|".join(kinds).encode())

    def read(self):
        """One host's events come in the order in which they were written."""
        events = [self._read(file, more) for file in self._partial if (more := file.read(1))]
        return list(heapq.merge(*events, key=lambda event: event["t"]))

    def _read(self, file, more):
        text, _, self._partial[file] = (self._partial[file] + more + file.readall()).rpartition(b"\n")
        text += b"\n"
        return [
            json.loads(text[text.rfind(b"\n", 0, match.start()) + 1 : text.index(b"\n", match.end())])
            for match in self._wanted.finditer(text)
        ]


def read(path):
    """Every event, in order of time."""
    lines = (line for file in _files(path) for line in Path(file).read_bytes().splitlines(keepends=True))
    return sorted((json.loads(line) for line in lines if line.endswith(b"\n")), key=lambda event: event["t"])


def write(path, events):
    with open(path, "w") as file:
        file.writelines(map(_line, sorted(events, key=lambda event: event["t"])))
