"""Copies two things from the programs' logs into the history: every error, and each host that is called unreachable."""

import asyncio
import json
import os
import re

from ..fleet import Fleet
from ..history import History

_POLL_S = 0.5
_WANTED = re.compile(rb'^\{"time":"[^"]*","level":"(?:error"|info",[^\n]*"message":"host_unreachable").*\}$', re.M)


class Logs:
    """A line is timed when it is seen, since a fault may have stepped its program's clock."""

    def __init__(self, fleet: Fleet, history: History) -> None:
        """Passes over what is there already: until the cluster is created, controllers rightly complain."""
        self._history = history
        self._offsets = {node: os.path.getsize(node.log) for node in fleet.nodes.values()}

    async def follow(self) -> None:
        while True:
            await asyncio.sleep(_POLL_S)
            self.catch_up()

    def catch_up(self) -> None:
        for node, offset in self._offsets.items():
            with open(node.log, "rb") as file:
                file.seek(offset)
                text = file.read()
            text = text[: text.rfind(b"\n") + 1]
            self._offsets[node] += len(text)
            for line in _WANTED.findall(text):
                # A program that is killed may leave half a line, which its next life then continues.
                entry = json.loads(line[line.rfind(b'{"time":') :].decode(errors="replace"))
                if entry["level"] == "error":
                    self._history.record("logged_error", node=node.name, message=entry["message"])
                elif entry["message"] == "host_unreachable":
                    self._history.record("called_unreachable", host=entry["subject"])
