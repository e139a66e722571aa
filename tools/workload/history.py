"""The files that a run's processes append their events to (workloads/README.md): writing, following, and sorting."""

import contextlib
import heapq
import json
import os
import re
import time
from pathlib import Path

# Writers to one file share a lock, and one that is preempted while it holds that stops all the others.
_FILES_FOR_HOSTS = 24

_PAGE = 4096


def _line(event):
    return json.dumps(event, separators=(",", ":")) + "\n"


def _without_torn_events(text, offset):
    """The kernel ends a killed process's write between two pages, and the next event then shares that line. `text` is
    whole lines, from `offset` in the file. Any other damage is left for the reader to fail on."""
    for cut in reversed(range(-offset % _PAGE or _PAGE, len(text), _PAGE)):
        if not text.startswith(b'{"t":', cut) or text[cut - 1] == ord("\n"):
            continue
        start = text.rfind(b"\n", 0, cut) + 1
        try:
            json.loads(text[start : text.index(b"\n", cut)])
        except ValueError:
            # Blanks keep the offsets of what is left.
            text = text[:start] + b" " * (cut - start) + text[cut:]
    return text


def make_files_for_hosts(path):
    """Returns more files, which belong to the history at `path`. Call it before anything follows that."""
    files = [Path(f"{path}.{number}") for number in range(_FILES_FOR_HOSTS)]
    for file in files:
        file.touch(0o600)
    return files


def _files(path):
    return [path, *(file for file in Path(path).parent.glob(f"{Path(path).name}.*") if file.suffix[1:].isdigit())]


def _late_lines(path: Path) -> set[bytes]:
    """What processes have yet to write to the shared files, or were killed before they could (src/base/history.h)."""
    lines: set[bytes] = set()
    for file in path.parent.glob(f"{path.name}*.late/*"):
        with contextlib.suppress(FileNotFoundError):
            lines.update(map(bytes.lstrip, file.read_bytes().split(b"\n")[:-1]))
    return lines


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
        self._kept = []
        self._wanted = re.compile(rb'"ev":"(?:%b)"' % "|".join(kinds).encode())

    def read(self):
        """No event comes before one that caused it. The files are read one after another, so an event that happened
        meanwhile is kept for the next call: its cause may be in a file that had already been read."""
        began = time.monotonic()
        fresh = [self._read(file, more) for file in self._partial if (more := file.read(1))]
        events = list(heapq.merge(self._kept, *fresh, key=lambda event: event["t"]))
        self._kept = [event for event in events if event["t"] > began]
        return [event for event in events if event["t"] <= began]

    def _read(self, file, more):
        text = self._partial[file] + more + file.readall()
        offset = file.tell() - len(text)
        text, _, self._partial[file] = text.rpartition(b"\n")
        text = _without_torn_events(text + b"\n", offset)
        return [
            json.loads(text[text.rfind(b"\n", 0, match.start()) + 1 : text.index(b"\n", match.end())])
            for match in self._wanted.finditer(text)
        ]


def read(path):
    """Every event, in order of time."""
    # These first, since a line leaves them only once it is in a shared file.
    late = _late_lines(Path(path))
    texts = (Path(file).read_bytes() for file in _files(path))
    lines = [line for text in texts for line in _without_torn_events(text[: text.rfind(b"\n") + 1], 0).splitlines()]
    late.difference_update(map(bytes.lstrip, lines))
    return sorted(map(json.loads, [*lines, *late]), key=lambda event: event["t"])


def write(path, events):
    with open(path, "w") as file:
        file.writelines(map(_line, sorted(events, key=lambda event: event["t"])))
