"""A controller starts with a wrong port in --store, or behind a closed firewall. It logs nothing at all, and the command
line advises a look at --controllers and --certs. With --control it loses a store that it had reached, and logs that."""

import socket

from rig.cluster import finish
from rig.everyday import CONTROL, Fleet


def main():
    with Fleet("--hosts", 1) as c, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        if not CONTROL:
            c.set_flag("controller-0", "--store", f"127.0.0.1:{closed.getsockname()[1]}")
            c.stop("controller-0")
        before = len(c.log("controller-0", ""))
        c.stop("store-0") if CONTROL else c.start("controller-0")
        c.say("host", "list")
        logged = c.log("controller-0", "")[before:]
        print("the controller has logged:", logged[:2])
        return not any("store" in line for line in logged)


finish(main)
