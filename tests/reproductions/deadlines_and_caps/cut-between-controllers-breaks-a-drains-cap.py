"""Two controllers each reach the store and their hosts, but not each other. A capped drain empties two hosts, one attached
to each. The planner gives its own host nearly all of the cap, since that has most of the bytes. The other host's part never
reaches its controller, which gives it an equal part instead. Together they send about one and a half times the cap, for as
long as the cut lasts. The cut is made by having each controller advertise a port on which nothing listens. With --control
they can reach each other."""

import socket
import sys
import time

from rig.cluster import wait
from rig.data_path import bits_per_second, count_bytes_toward, in_own_network
from rig.site_events import Site

CAP_BITS_PER_S = 20e6
CONTROLLERS = ["controller-0", "controller-1"]


def main():
    with Site("--hosts", 4, "--racks", 4, "--controller-count", 2) as c, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        hosts = [f"host-{i}" for i in range(4)]
        c.run("vm", "create", "large", "--on", "host-0", "--memory", "256MiB")
        c.run("vm", "create", "small", "--on", "host-1", "--memory", "24MiB")
        for name in CONTROLLERS + hosts:
            c.stop(name)
        for name in CONTROLLERS:
            if "--control" not in sys.argv:
                c.set_flag(name, "--advertise", f"127.0.0.1:{closed.getsockname()[1]}")
            c.start(name)
            time.sleep(4)  # So that the first is the planner.
        for i, host in enumerate(hosts):
            c.set_flag(host, "--controllers", c.flag(CONTROLLERS[i % 2], "--listen"))
            c.start(host)
        assert wait(lambda: c.serves("large", 1, 0) and c.serves("small", 1, 0), 20)
        count = count_bytes_toward(c, "host-2", "host-3")
        c.run("drain", "host-0", "host-1", "--cap", "20Mbit/s", "--deadline", "10m", "--no-wait")
        time.sleep(4)
        rates = [bits_per_second(count, 3) for _ in range(3)]
        print("Mbit/s over each 3 s, under a cap of 20:", [round(rate / 1e6, 1) for rate in rates])
        return min(rates) > 1.2 * CAP_BITS_PER_S


in_own_network(main)
