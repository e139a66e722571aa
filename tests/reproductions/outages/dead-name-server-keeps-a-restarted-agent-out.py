"""An agent knows its controller by a name. The first of two name servers is dead, so each lookup takes 5 s, which is the C library's default.
The agent is restarted. It holds a VM, so it hangs up after 2 s each time, and never attaches. No write of its guest is confirmed, and the host
cannot be drained. With --control, the dead server is not listed. Needs root, for a network and a mount namespace."""

import socket
import threading

from rig.data_path import in_own_network, sh
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

DEAD, LIVE = "127.0.0.2", "127.0.0.3"


def answer_with_loopback(server):
    for _ in range(100_000):
        query, client = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        wants_ipv4 = question[-3] == 1
        header = query[:2] + bytes([0x81, 0x80, 0, 1, 0, wants_ipv4, 0, 0, 0, 0])
        record = bytes([0xC0, 12, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4, 127, 0, 0, 1]) if wants_ipv4 else b""
        server.sendto(header + question + record, client)


def main():
    servers = {address: socket.socket(type=socket.SOCK_DGRAM) for address in (DEAD, LIVE)}
    for address, server in servers.items():
        server.bind((address, 53))
    threading.Thread(target=answer_with_loopback, args=(servers[LIVE],), daemon=True).start()
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", *SMALL, "--on", "host-0")
        with open(c.top + "/resolv.conf", "w") as conf:
            conf.writelines(f"nameserver {address}\n" for address in ([LIVE] if CONTROL else [DEAD, LIVE]))
        sh("mount", "--bind", conf.name, "/etc/resolv.conf")
        c.set_flag("host-0", "--controllers", "controller.test:" + c.flag("controller-0", "--listen").split(":")[1])
        c.restart("host-0")
        confirmed = c.managed_write("host-0", "db", 1, 7, 60)
        print("a write was confirmed:", confirmed)
        c.say("host", "list")
        return not confirmed


in_own_network(main)
