"""An agent listens for migrations on [::1], and is to serve its metrics there too. It exits, and says that the port is not
free. So does a controller. With --control the metrics are on 127.0.0.1."""

import socket

from rig.cluster import alive, finish, wait
from rig.everyday import CONTROL, Fleet


def free_port():
    with socket.create_server(("::1", 0), family=socket.AF_INET6) as free:
        return free.getsockname()[1]


def main():
    with Fleet("--hosts", 1) as c:
        c.configure(["host-0"], "--listen", f"[::1]:{free_port()}")
        c.set_flag("host-0", "--metrics", c.flag("host-0", "--metrics") if CONTROL else f"[::1]:{free_port()}")
        c.restart("host-0")
        exited = wait(lambda: not alive(c.program("host-0")["pid"]), 5)
        print(c.log("host-0", "")[-1])
        return exited


finish(main)
