"""The runner's end of the agents' test points.

An agent that enters a phase tries to unlink a token file named ROLE-PHASE or HOST-PHASE. The one that succeeds
connects to runner.sock, says where it is, and does nothing more until it is answered.
"""

import asyncio
import contextlib
from dataclasses import dataclass


@dataclass
class Held:
    """An agent that is waiting at a test point."""

    host: str
    role: str
    phase: str
    vm: str
    attempt: str
    peer: str
    _writer: asyncio.StreamWriter

    def release(self, answer="go"):
        if not self._writer.is_closing():
            self._writer.write(f"{answer}\n".encode())
            self._writer.close()


class Points:
    def __init__(self, directory):
        self._directory = directory
        self._waiting = []
        self._placed = set()

    async def serve(self):
        self._directory.mkdir(exist_ok=True)
        server = await asyncio.start_unix_server(self._on_agent, self._directory / "runner.sock")
        await server.serve_forever()

    @contextlib.contextmanager
    def waiting(self, tokens):
        """Gives a future Held. The set `tokens` may change meanwhile: call `place_tokens` then."""
        entry = (tokens, asyncio.get_running_loop().create_future())
        self._waiting.append(entry)
        self.place_tokens()
        try:
            yield entry[1]
        finally:
            self._waiting.remove(entry)
            self.place_tokens()

    def place_tokens(self):
        wanted = {token for tokens, future in self._waiting if not future.done() for token in tokens}
        for token in self._placed - wanted:
            (self._directory / token).unlink(missing_ok=True)
        for token in wanted - self._placed:
            (self._directory / token).touch()
        self._placed = wanted

    async def _on_agent(self, reader, writer):
        words = (await reader.readline()).decode().split()
        if not words:  # Another fault killed it.
            self._placed.clear()
        else:
            token, held = words[0], Held(*words[1:], writer)
            self._placed.discard(token)
            future = next((future for tokens, future in self._waiting if token in tokens and not future.done()), None)
            if future:
                future.set_result(held)
            else:
                held.release()
        self.place_tokens()
