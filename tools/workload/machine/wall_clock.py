"""A wall clock for some processes alone, which can be stepped while they run. See tools/clock_step/preload.cc."""

import mmap

from . import instruments

LIBRARY = "baton-clock-step.so"
_OFFSET_BYTES = 8


class WallClock:
    def __init__(self, path, programs):
        """It begins right. `path` is a new file, and `programs` the directory that holds the library."""
        with open(path, "w+b") as file:
            file.truncate(_OFFSET_BYTES)
            # One aligned store changes it, so no process can read half of a step.
            self._ahead_ns = memoryview(mmap.mmap(file.fileno(), _OFFSET_BYTES)).cast("q")
        self.library = programs / LIBRARY
        # What a process needs in order to use this clock.
        self.environment = instruments.preloading([self.library]) | {"BATON_CLOCK_FILE": str(path)}

    def step(self, seconds):
        self._ahead_ns[0] += round(seconds * 1e9)
