import contextlib

import pytest
from support.zone import Zone


@pytest.fixture
def start_zone():
    """A function that takes the flags of `baton up`."""
    with contextlib.ExitStack() as zones:
        yield lambda *flags: zones.enter_context(Zone(*flags))


@pytest.fixture
def zone(start_zone):
    """cell-0 has host-0, host-2 and host-4, and cell-1 has the odd ones."""
    return start_zone("--cells", 2)
