"""Serves a FUSE file system whose reads are slow. No signal ends one that has begun."""

import contextlib
import errno
import os
import struct
import threading
import time

LOOKUP, FORGET, GETATTR, OPEN, READ, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 26, 36, 42
DIRECT_IO = 1


def serve(disk, name, contents, delay):
    """A file system that has only that file, and is slow to read it."""

    def attributes(node):
        mode = 0o40700 if node == 1 else 0o100600
        return struct.pack("<6Q10I", node, len(contents), 0, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)

    def answer(request):
        _, operation, number, node = struct.unpack_from("<IIQQ", request)
        body, error = b"", 0
        if operation == INIT:
            body = struct.pack("<4I2H2I2H", 7, 31, 0, 1 << 22, 0, 0, 65536, 0, 256, 0).ljust(64, b"\0")
        elif operation == LOOKUP and request[40:-1] == name.encode():
            body = struct.pack("<4Q2I", 2, 0, 60, 60, 0, 0) + attributes(2)
        elif operation == GETATTR:
            body = struct.pack("<Q2I", 60, 0, 0) + attributes(node)
        elif operation == OPEN:
            body = struct.pack("<Q2I", 0, DIRECT_IO, 0)
        elif operation == READ:
            _, offset, size = struct.unpack_from("<QQI", request, 40)
            time.sleep(delay)
            body = contents[offset : offset + size]
        else:
            error = errno.ENOENT if operation == LOOKUP else errno.ENOSYS
        if operation not in (FORGET, BATCH_FORGET, INTERRUPT):
            with contextlib.suppress(OSError):
                os.write(disk, struct.pack("<IiQ", 16 + len(body), -error, number) + body)

    with contextlib.suppress(OSError):
        while request := os.read(disk, 1 << 21):
            threading.Thread(target=answer, args=(request,), daemon=True).start()
