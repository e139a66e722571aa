"""Three controllers lose the store in turn: each reaches it for 4 s in every 14. Guests' writes are still confirmed. A host
loses its power for good. Each change of the controllers wipes the time that has been added up against it, so it stays up,
the operator's true fence is never written, and its VM stays down. With --control the three are cut off together, for as
long."""

import threading
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

DARK_S, LIGHT_S = 10, 4
PATIENCE_S = 120


def flap(wire, after, stop):
    stop.wait(after)
    while not stop.is_set():
        wire.cut()
        stop.wait(DARK_S)
        wire.heal()
        stop.wait(LIGHT_S)


def main():
    with Fleet("--hosts", 3, "--controller-count", 3) as c:
        wires = [c.wire_to_store(f"controller-{i}") for i in range(3)]
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "create", "web", "--on", "host-1", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        run = c.run_of("host-0")
        stop = threading.Event()
        for i, wire in enumerate(wires):
            after = 0 if CONTROL else i * (DARK_S + LIGHT_S) / 3
            threading.Thread(target=flap, args=(wire, after, stop), daemon=True).start()
        time.sleep(DARK_S)
        c.power_off("host-0")
        fence = c.in_background("--timeout", "4m", "host", "fence", "host-0", "--powered-off", *run)
        end, confirmed = time.monotonic() + PATIENCE_S, 0
        while fence.poll() is None and time.monotonic() < end:
            confirmed += c.guest("host-1/run", "web", "write 1 1") == "ok"
            time.sleep(0.5)
        status = fence.poll()
        stop.set()
        print(confirmed, "writes were confirmed; the fence:", "still waits" if status is None else status)
        return status != 0 or not wait(lambda: c.serves("db", 1, 111), 20)


finish(main)
