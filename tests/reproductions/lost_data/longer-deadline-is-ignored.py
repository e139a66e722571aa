"""A source's connection to its controller stalls for 2 s, across a migration's deadline of 6 s. Before that deadline, an
operator extends it to 10 minutes, and is told that this was done. The source acts on the old deadline, and the migration fails
for good: "time ran out ... allow a longer deadline", with a deadline of 10 minutes on record.
With `--control`, the deadline is extended before the stall."""

import contextlib
import socket
import sys
import threading
import time

from rig.cluster import finish, wait
from rig.migration_probe import Lab, OVER, outcome

TIMED = True


def relay(address, flowing):
    """Passes connections on to the address while `flowing` is set. Returns its own address."""
    server = socket.create_server(("127.0.0.1", 0))
    spawn = lambda work, *args: threading.Thread(target=work, args=args, daemon=True).start()

    def copy(source, sink):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and flowing.wait(30):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        for _ in range(1000):
            near = server.accept()[0]
            with contextlib.suppress(OSError):
                far = socket.create_connection(address.split(":"))
                spawn(copy, near, far), spawn(copy, far, near)

    spawn(serve)
    return f"127.0.0.1:{server.getsockname()[1]}"


def main():
    with Lab("--hosts", 2) as c:
        flowing = threading.Event()
        flowing.set()
        c.set_flag("host-0", "--controllers", relay(c.flag("host-0", "--controllers"), flowing))
        c.restart_agent("host-0")
        vm = c.create("db", "host-0", "memory_mib = 4\n[[vms.devices]]\nload_ms = 10000")
        migration = c.begin(vm, "--deadline", "6s")
        assert wait(lambda: c.stat("host-0", vm).get("tracking"), 3)
        began = time.monotonic()
        until = lambda seconds: time.sleep(max(0, began + seconds - time.monotonic()))
        extend = lambda: c.json("migration", "set", migration, "--deadline", "10m")
        if "--control" in sys.argv:
            extend()
        until(4.5)
        flowing.clear()
        accepted = extend()
        assert accepted["settings"]["deadline_ms"] == "600000" and time.monotonic() < began + 5.5
        print(f"{time.monotonic() - began:.1f} s in, the new deadline is accepted")
        until(6.5)
        flowing.set()
        end = c.await_end(migration, 40)
        print(f"with deadline_ms = {end['settings']['deadline_ms']}:", outcome(end))
        assert end["state"] in OVER
        return end["state"] == "FAILED" and end["failure"]["reason"] == "REASON_DEADLINE"


finish(main)
