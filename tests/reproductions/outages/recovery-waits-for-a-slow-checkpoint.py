"""A host's data disk is failing, and takes a second for each read. One of its VMs dies. No read is slow enough to be given up, so the
new process reads its whole checkpoint, which takes minutes, although its journal would bring it back at once.
With --control each read takes 3 s, and the VM is soon back. Needs root, for namespaces of its own, and /dev/fuse."""

import contextlib
import ctypes
import errno
import os
import signal
import struct
import threading
import time

from rig.cluster import wait
from rig.data_path import in_own_network
from rig.lost_records import CONTROL, Fleet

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


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "48MiB")
        data = c.dir + "/host-0/data"
        assert wait(lambda: os.path.exists(data + "/db.checkpoint"), 60)
        time.sleep(1)
        c.run("vm", "write", "db", 1, 111)
        contents, disk = open(data + "/db.checkpoint", "rb").read(), os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={disk},rootmode=40000,user_id=0,group_id=0"
        assert ctypes.CDLL(None).mount(b"slow", data.encode(), b"fuse", 0, options.encode()) == 0
        threading.Thread(target=serve, args=(disk, "db.checkpoint", contents, 3 if CONTROL else 1), daemon=True).start()
        try:
            os.kill(c.vm_pid("host-0", "db"), signal.SIGKILL)
            began = time.monotonic()
            resumed = wait(lambda: c.serves("db", 1, 111), 40)
            print(f"resumed: {resumed}, after {time.monotonic() - began:.1f} s")
            c.say("vm", "list")
            return not resumed
        finally:
            # This fails whatever is waiting for it.
            ctypes.CDLL(None).umount2(data.encode(), 3)


in_own_network(main)
