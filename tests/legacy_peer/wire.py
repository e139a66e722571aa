"""Frames, and the connections that carry them: the section "Links" of docs/protocol.md."""

import asyncio
import ssl
import struct

from workload.messages import generated

peer_pb = generated("peer")
Frame = peer_pb.Frame

LEGACY = 1
PAGE_BYTES = 4096
LENGTHS = struct.Struct(">II")
BROKEN = (OSError, asyncio.IncompleteReadError)


def encode(frame, payload=b""):
    header = frame.SerializeToString()
    return LENGTHS.pack(len(header), len(payload)) + header + payload


def kind(frame):
    return frame.WhichOneof("kind")


def devices_of(spec):
    """The group that each device belongs to, by the device's number."""
    return [group for group in spec.devices for _ in range(group.count)]


def window(device):
    wanted = max((device.initial_bytes + device.state_bytes + device.final_bytes) // 8, 2 * device.final_bytes)
    return min(max(1 << (wanted - 1).bit_length(), 64 << 10), 8 << 20)


def tls(certificates, side):
    context = ssl.SSLContext(side)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False  # A host is known by its certificate's subject.
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(certificates / "ca.crt")
    context.load_cert_chain(certificates / "tls.crt", certificates / "tls.key")
    return context


class Connection:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    @classmethod
    async def dial(cls, address, certificates):
        host, port = address.rsplit(":", 1)
        return cls(*await asyncio.open_connection(host, port, ssl=tls(certificates, ssl.PROTOCOL_TLS_CLIENT)))

    def is_host(self, name):
        subject = dict(part for [part] in self.writer.get_extra_info("peercert")["subject"])
        return (subject["organizationalUnitName"], subject["commonName"]) == ("host", name)

    def send(self, payload=b"", **fields):
        self.writer.write(encode(Frame(**fields), payload))

    async def receive(self):
        """The next frame, and its payload."""
        header_bytes, payload_bytes = LENGTHS.unpack(await self.reader.readexactly(LENGTHS.size))
        frame = Frame.FromString(await self.reader.readexactly(header_bytes))
        assert payload_bytes == frame.chunk.bytes
        return frame, await self.reader.readexactly(payload_bytes)

    def close(self):
        self.writer.close()
