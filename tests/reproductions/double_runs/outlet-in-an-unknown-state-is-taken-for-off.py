"""A host that is on is fenced, with no cut of its power, because its PDU cannot say what state the outlet is in.

docs/fencing.md promises that a host is fenced only once it is known to be off. Debian's fence_apc_snmp prints "Status: OFF" for every answer but "on":
also for noSuchInstance, which this PDU gives once the host has hung, or with --unknown for a state that is neither on nor off. With --control it keeps
answering "on", and ignores a cut. In every case nothing turns the host off, so it must not be fenced."""

import socket
import sys
import threading

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within

ON, NO_SUCH_INSTANCE, END_OF_VIEW = b"\x02\x01\x01", b"\x81\x00", b"\x82\x00"
UNKNOWN = b"\x02\x01\x04"
GET = 0xA0


def fields(data):
    while data:
        size, start = (data[1], 2) if data[1] < 0x80 else (int.from_bytes(data[2 : data[1] - 0x7E]), data[1] - 0x7E)
        yield data[0], data[start : start + size]
        data = data[start + size :]


def field(tag, *parts):
    return bytes([tag, len(b"".join(parts))]) + b"".join(parts)


class Pdu(threading.Thread):
    """It speaks as much SNMP as the agent does, and switches nothing."""

    def __init__(self):
        super().__init__(daemon=True)
        self.answer, self.cuts = ON, 0
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 0))
        self.start()

    def run(self):
        while True:
            request, sender = self.socket.recvfrom(2048)
            version, community, (kind, body) = fields(next(fields(request))[1])
            number, _, _, (_, bindings) = fields(body)
            name = next(fields(next(fields(bindings))[1]))
            self.cuts += kind == 0xA3
            value = END_OF_VIEW if kind == 0xA1 else self.answer
            reply = field(0xA2, field(*number), b"\2\1\0\2\1\0", field(0x30, field(0x30, field(*name), value)))
            self.socket.sendto(field(0x30, field(*version), field(*community), reply), sender)


def main():
    pdu = Pdu()
    with Site("--hosts", 4) as site:
        (site.dir / "pdu").write_text("community=private\n")
        for number in range(len(site.controllers)):
            site.restart(f"controller-{number}", "--fence-credentials", str(site.dir))
        site.run("fencing", "set", "--wait", "15s")
        port = pdu.socket.getsockname()[1]
        site.give("host-0", f"fence_apc_snmp ip=127.0.0.1 ipport={port} plug=7 snmp_version=2c credentials=pdu trusted")
        site.run("vm", "create", "db", "--on", "host-0", *SMALL)
        site.hang("host-0")
        pdu.answer = ON if CONTROL else UNKNOWN if "--unknown" in sys.argv else NO_SUCH_INSTANCE
        try:
            fenced = within(50, lambda: site.json("host", "show", "host-0")["state"] == "FENCED")
            within(10, lambda: not fenced or site.host_of("db") != "host-0")
            site.say("events")
            print(
                "cuts sent:",
                pdu.cuts,
                "; db is on",
                site.host_of("db"),
                "; its processes on host-0:",
                len(site.vm_processes("host-0")),
            )
            return fenced
        finally:
            site.crash("host-0")


finish(main)
