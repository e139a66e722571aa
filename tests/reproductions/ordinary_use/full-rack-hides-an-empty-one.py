"""No fault. The ten other hosts of a rack have free slots but no free memory, and the next rack is empty. A drain offers
the VM to those ten in a circle until it gives up, and never to the empty rack: a migration remembers only eight refusals,
and prefers its own rack. Needs root. With --control only three hosts share the rack, and are full."""

from rig.cluster import finish
from rig.everyday import CONTROL, MEDIUM, Fleet, hosts


def main():
    last_full = 3 if CONTROL else 10
    with Fleet("--hosts", 14) as c:
        c.use_up_memory(hosts(1, last_full))
        c.configure(hosts(last_full + 1, 13), "--rack", "rack-1")
        c.run("vm", "create", "db", "--on", "host-0", *MEDIUM)
        failed = c.conclude("drain", "host-0", "--deadline", "20s", timeout=200).returncode != 0
        print(c.destinations_tried())
        if failed:
            c.run("migrate", "db", "--to", "host-13")
            print("it moves at once when it is sent to host-13 by name")
        return failed


finish(main)
