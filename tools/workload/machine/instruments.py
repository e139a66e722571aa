"""The runner's own programs and libraries, which are built beside the service's."""

import os
from collections.abc import Sequence
from pathlib import Path

from .. import REPOSITORY, CannotRun

DELAY = "baton-delay"
STOCK_KERNEL = "baton-stock-kernel.so"


def find(name: str, programs: Path) -> Path:
    """This tree's serves for the programs of a commit that had none."""
    for folder in (programs, REPOSITORY / "build/bin"):
        if (folder / name).exists():
            return folder / name
    raise CannotRun(f"this workload needs {name}, which {programs} lacks; run scripts/build")


def preloading(libraries: Sequence[Path]) -> dict[str, str]:
    """The variables that load those libraries into a program, even one that was built with AddressSanitizer."""
    if not libraries:
        return {}
    return {
        "LD_PRELOAD": ":".join(map(str, libraries)),
        "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
    }
