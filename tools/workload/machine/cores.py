"""Who runs on which cores. The control plane may get some alone, since in a real fleet it has machines of its own."""

import contextlib
import itertools
import os
from collections.abc import Iterator

from .. import CannotRun

# Controllers and the store use nearly 2 cores beside 500 migrations (journal/measuring-a-drain-fairly.md).
_FEWEST_SET_ASIDE = 3
_ONE_CORE_IN = 6
# With fewer, the hosts would be left too little.
_FEWEST_CORES = 8


class Cores:
    def __init__(self, real_hosts: int) -> None:
        """Hosts that are fewer than the cores cannot crowd the control plane out, and then all share all."""
        cores = sorted(os.sched_getaffinity(0))
        self.set_aside = 0
        if _FEWEST_CORES <= len(cores) < real_hosts:
            self.set_aside = max(_FEWEST_SET_ASIDE, len(cores) // _ONE_CORE_IN)
        self.for_hosts = cores[self.set_aside :]
        self.for_control_plane = cores[: self.set_aside] or cores
        self._dealt = itertools.cycle(reversed(self.for_hosts))

    def deal(self, count: int) -> list[int]:
        """For a host with that many, or with no limit if it is 0. Hosts share none until there are none left."""
        if count > len(self.for_hosts):
            raise CannotRun(f"a host is to have {count} cores, and this machine has {len(self.for_hosts)} for hosts")
        return sorted(itertools.islice(self._dealt, count)) or self.for_hosts


@contextlib.contextmanager
def confined_to(cores: list[int]) -> Iterator[None]:
    """Threads and processes that this thread starts meanwhile keep to those cores."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)
