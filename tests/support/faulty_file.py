"""A FUSE mount over one file, whose reads and writes can fail and whose flushes can be slow."""

import contextlib
import ctypes
import errno
import os
import struct
import threading
import time

import pytest

FORGET, GETATTR, OPEN, READ, WRITE, FSYNC, INIT, INTERRUPT, BATCH_FORGET = 2, 3, 14, 15, 16, 20, 26, 36, 42
DIRECT_IO, DETACH = 1, 2


class FaultyFile:
    def __init__(self, path):
        self.path = path
        self.reads_to_fail = self.failed_reads = self.flush_s = self.next_read_s = 0
        # Added for a descriptor that is open for writing.
        self.writers_flush_s = 0
        self.is_full = False
        self.error_when_full, self.refused_writes = errno.ENOSPC, 0

    def __enter__(self):
        if os.geteuid() != 0 or not os.access("/dev/fuse", os.W_OK):
            pytest.skip("this needs root and FUSE")
        self.file, self.fuse = os.open(self.path, os.O_RDWR), os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={self.fuse},rootmode=100000,user_id=0,group_id=0".encode()
        if ctypes.CDLL(None).mount(b"faulty", bytes(self.path), b"fuse", 0, options) != 0:
            pytest.skip("FUSE cannot be mounted here")
        threading.Thread(target=self._serve, daemon=True).start()
        return self

    def __exit__(self, *_):
        ctypes.CDLL(None).umount2(bytes(self.path), DETACH)

    def _serve(self):
        with contextlib.suppress(OSError):
            while request := os.read(self.fuse, 1 << 21):
                threading.Thread(target=self._answer, args=(request,), daemon=True).start()

    def _answer(self, request):
        _, operation, number = struct.unpack_from("<IIQ", request)
        if operation in (FORGET, BATCH_FORGET, INTERRUPT):
            return
        try:
            body, error = self._carry_out(operation, request[40:]), 0
        except OSError as failure:
            body, error = b"", failure.errno
        with contextlib.suppress(OSError):
            os.write(self.fuse, struct.pack("<IiQ", 16 + len(body), -error, number) + body)

    def _carry_out(self, operation, arguments):
        if operation == INIT:
            return struct.pack("<4I2H2I2H", 7, 31, 0, 1 << 22, 0, 0, 1 << 20, 0, 256, 0).ljust(64, b"\0")
        if operation == GETATTR:
            size = os.fstat(self.file).st_size
            return bytes(16) + struct.pack("<6Q10I", 1, size, 0, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0)
        if operation == OPEN:
            return struct.pack("<Q2I", arguments[0] & os.O_ACCMODE, DIRECT_IO, 0)
        if operation == FSYNC:
            time.sleep(self.flush_s + (self.writers_flush_s if arguments[0] else 0))
            return b""
        if operation not in (READ, WRITE):
            raise OSError(errno.ENOSYS, "")
        _, offset, size = struct.unpack_from("<QQI", arguments)
        if operation == WRITE:
            if self.is_full:
                self.refused_writes += 1
                raise OSError(self.error_when_full, "")
            return struct.pack("<2I", os.pwrite(self.file, arguments[40:], offset), 0)
        delay, self.next_read_s = self.next_read_s, 0
        time.sleep(delay)
        if self.failed_reads < self.reads_to_fail:
            self.failed_reads += 1
            raise OSError(errno.EIO, "")
        return os.pread(self.file, size, offset)
