"""Keeps gRPC 1.51 from failing a sound connection. src/security/grpc.cc does the same for the programs, and says why."""

import contextlib
import ctypes


def read_clock_rate_early() -> None:
    """Call it before the first channel connects. Only Debian 12's build of gRPC has this library, and needs it."""
    with contextlib.suppress(OSError, AttributeError):
        ctypes.CDLL("libabsl_base.so.20220623")._ZN4absl7debian313base_internal19NominalCPUFrequencyEv()
