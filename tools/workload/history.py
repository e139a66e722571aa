"""The file that every process of a run appends its events to (docs/records.md): writing, following, and sorting it."""

import json
import os
import re
import time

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
        self._file = open(path, "rb", buffering=0)
        self._file.seek(offset)
        self._wanted = re.compile(rb'"ev":"(?:%b)"' % "|".join(kinds).encode())
        self._partial = b""

    def read(self):
        offset = self._file.tell() - len(self._partial)
        text, _, self._partial = (self._partial + self._file.readall()).rpartition(b"\n")
        text = _without_torn_events(text + b"\n", offset)
        return [
            json.loads(text[text.rfind(b"\n", 0, match.start()) + 1 : text.index(b"\n", match.end())])
            for match in self._wanted.finditer(text)
        ]


def read(path):
    """Every event, in order of time."""
    with open(path, "rb") as file:
        text = file.read()
    lines = _without_torn_events(text[: text.rfind(b"\n") + 1], 0).splitlines()
    return sorted(map(json.loads, lines), key=lambda event: event["t"])


def write(path, events):
    with open(path, "w") as file:
        file.writelines(map(_line, sorted(events, key=lambda event: event["t"])))
