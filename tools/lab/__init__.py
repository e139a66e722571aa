"""The lab: emulated hosts that run Baton's package and real KVM guests, on an NFS server's storage (docs/lab.md)."""

import os
from pathlib import Path

HERE = Path(__file__).resolve().parent
REPOSITORY = HERE.parents[1]
# What every lab shares: the emulator, the machines' disks and Baton's packages.
CACHE = Path(os.environ.get("LAB_CACHE") or REPOSITORY / "build/lab").resolve()
# This lab's own disks, consoles and logs.
RUN = Path(os.environ.get("LAB_DIR") or CACHE / "run").resolve()


class LabError(Exception):
    """The lab cannot do what was asked."""
