"""What the security reproductions share: a bare HTTP/2 client, a taken-over host that can be a source, and a few gauges."""

import contextlib
import ctypes
import os
import queue
import socket
import ssl
import struct
import threading
import time

from rig.cluster import pb, unpb, varint, wait


MiB = 1 << 20


def fixed(number, value):
    return varint(number << 3 | 1) + struct.pack("<Q", value)


def status_of(pid, field):
    """A number from /proc/PID/status, such as VmHWM (KiB) or Threads. 0 if the process is gone."""
    with contextlib.suppress(OSError, StopIteration):
        return int(next(line for line in open(f"/proc/{pid}/status") if line.startswith(field + ":")).split()[1])
    return 0


def tls_to(address, certificates, name, alpn=()):
    context = ssl.create_default_context(cafile=certificates + "/ca.crt")
    context.load_cert_chain(certificates + "/tls.crt", certificates + "/tls.key")
    context.set_alpn_protocols(list(alpn))
    host, port = address.split(":")
    plain = socket.create_connection((host, int(port)), 10)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return context.wrap_socket(plain, server_hostname=name)


def read_exactly(connection, size):
    data = b""
    while len(data) < size:
        if not (more := connection.recv(size - len(data))):
            raise ConnectionError("closed")
        data += more
    return data


class Http2:
    """One connection to a controller. It opens calls and sends their bytes, and takes no answers."""

    def __init__(self, cluster, certs):
        self.socket = tls_to(
            cluster.state()["controllers"][0], f"{cluster.dir}/certs/{certs}", "baton-controller", ["h2"]
        )
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.frame(4, 0, 0, b"")
        self.last, self.first_window, self.granted, self.sent, self.over = -1, 65535, {0: 0}, {0: 0}, set()
        while self.hear() != 4:
            pass

    def frame(self, kind, flags, stream, body):
        self.socket.sendall(struct.pack(">I", len(body))[1:] + struct.pack(">BBI", kind, flags, stream) + body)

    def hear(self):
        head = read_exactly(self.socket, 9)
        kind, flags, stream = struct.unpack(">BBI", head[3:])
        body = read_exactly(self.socket, int.from_bytes(head[:3], "big"))
        if kind == 4 and not flags:
            self.first_window = dict(struct.iter_unpack(">HI", body)).get(4, self.first_window)
            self.frame(4, 1, 0, b"")
        if kind == 6 and not flags:
            self.frame(6, 1, 0, body)
        if kind == 8:
            self.granted[stream] = self.granted.get(stream, 0) + int.from_bytes(body, "big")
        if kind == 3 or (kind == 1 and flags & 1):
            self.over.add(stream)
        return kind

    def open(self, path, **more):
        self.last += 2
        headers = {
            ":method": "POST",
            ":scheme": "https",
            ":path": path,
            ":authority": "baton-controller",
            "content-type": "application/grpc",
            "te": "trailers",
            **{k.replace("_", "-"): v for k, v in more.items()},
        }
        block = b"".join(
            b"\0" + bytes([len(k)]) + k.encode() + bytes([len(v)]) + v.encode() for k, v in headers.items()
        )
        self.frame(1, 4, self.last, block)
        return self.last

    def send(self, stream, message, compressed=False, end=True):
        data, at = struct.pack(">BI", compressed, len(message)) + message, 0
        while at < len(data) and stream not in self.over:
            room = min(
                16384,
                65535 + self.granted[0] - self.sent[0],
                self.first_window + self.granted.get(stream, 0) - self.sent.get(stream, 0),
            )
            if room <= 0:
                self.hear()
                continue
            piece, at = data[at : at + room], at + room
            self.frame(0, int(end and at >= len(data)), stream, piece)
            for each in (0, stream):
                self.sent[each] = self.sent.get(each, 0) + len(piece)

    def await_end(self, stream, seconds):
        self.socket.settimeout(seconds)
        with contextlib.suppress(OSError):
            while stream not in self.over:
                self.hear()


class Writer:
    """A guest's client that writes all the time. `worst()` is its longest wait for a confirmation since it was last asked."""

    def __init__(self, cluster, host, vm):
        self.since, self.longest, self.confirmed, self.stop = time.monotonic(), 0, 0, False
        threading.Thread(target=self.work, args=(cluster, host, vm), daemon=True).start()

    def work(self, cluster, host, vm):
        while not self.stop:
            if cluster.guest(host + "/run", vm, "write 1 1", 100) == "ok":
                self.longest, self.since = max(self.longest, time.monotonic() - self.since), time.monotonic()
                self.confirmed += 1
            time.sleep(0.05)

    def worst(self):
        longest, self.longest = max(self.longest, time.monotonic() - self.since), 0
        return round(longest, 2)


class TakenOver:
    """Attaches with one host's own certificate, after its agent has stopped, and keeps up the heartbeats."""

    def __init__(self, cluster, name, spec=b"", address="127.0.0.1:1", beat=True):
        self.cluster, self.name, self.records, self.extra = cluster, name, {}, b""
        self.out, self.inbox, self.channel = queue.Queue(), queue.Queue(), cluster.channel("host-" + name)
        self.call = self.channel.stream_stream("/baton.cluster.Cluster/Attach")(iter(self.out.get, None))
        spec = pb(f1=name, f2="rack-0", f5=address, f6=64, f7="a1", f8=2, f90="0.3.0") + spec
        self.hello = pb(f1=spec, f12=pb(f3="boot")) + fixed(3, int.from_bytes(os.urandom(8), "big"))
        self.out.put(pb(f1=self.hello))
        threading.Thread(target=self.read, daemon=True).start()
        self.welcome = self.expect(1)
        if beat:
            threading.Thread(target=self.beat, daemon=True).start()

    def read(self):
        with contextlib.suppress(Exception):
            for message in map(unpb, self.call):
                self.on_message(message)
                if 12 in message:  # A challenge. It says that it is the same machine, and that nothing is in the way.
                    asked = unpb(message[12])
                    # With no boot id, it is not expected to echo the clock.
                    self.out.put(pb(f1=self.hello + pb(f12=asked.get(3, b"") + pb(f3=""), f13=pb(f1=asked[1]))))
                for view in every(message.get(4, b""), 1) + every(message.get(5, b""), 2):
                    view = unpb(view)
                    self.records[view[1].decode()] = unpb(view.get(3, b""))
                if 3 not in message and 4 not in message:
                    self.inbox.put(message)

    def on_message(self, message):
        """Sees each of the controller's messages."""

    def beat(self):
        while not self.call.done():
            self.out.put(pb(f2=self.extra))
            time.sleep(0.2)

    def expect(self, kind, seconds=8):
        end = time.monotonic() + seconds
        while kind not in (message := self.inbox.get(timeout=max(0.01, end - time.monotonic()))):
            pass
        return unpb(message[kind])

    def change(self, vm, **change):
        """Returns the VM's record afterwards."""
        self.out.put(pb(f3=pb(f1=vm, f2=pb(**change))))
        return unpb(unpb(self.expect(5)[2]).get(3, b""))

    def say_it_runs(self, vm):
        self.change(vm, f1=14, f3=self.change(vm, f1=0)[4])  # STARTED.

    def attempt(self, vm, after=0, seconds=15):
        """The number and the destination's address of the next attempt that is opened for its VM."""
        fresh = lambda: (attempt := unpb(self.records.get(vm, {}).get(8, b""))).get(1, 0) > after and attempt
        attempt = wait(fresh, seconds)
        assert attempt, "no attempt was opened"
        return attempt[1], attempt[5].decode(), attempt[7].decode()


def every(data, number):
    """Each value of a repeated field of messages."""
    found, at = [], 0

    def read():
        nonlocal at
        value = shift = 0
        while True:
            byte, at = data[at], at + 1
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    while at < len(data):
        tag = read()
        size = (read(), 0)[1] if tag & 7 == 0 else read() if tag & 7 == 2 else 8 if tag & 7 == 1 else 4
        found += [data[at : at + size]] if tag == number << 3 | 2 else []
        at += size
    return found


class Link:
    """One connection of peer.proto, made with a host's own certificate."""

    def __init__(self, cluster, source, destination, address, token=None, channel=0):
        self.socket = tls_to(address, f"{cluster.dir}/certs/host-{source}", "baton-host")
        self.token = token or int.from_bytes(os.urandom(8), "big")
        self.send(pb(f3=pb(f1=source, f2=destination, f4=channel, f5=b"\2") + fixed(3, self.token)))
        assert unpb(self.next()[4]).get(1) == 2

    def send(self, header, payload=b""):
        self.socket.sendall(struct.pack(">II", len(header), len(payload)) + header + payload)

    def next(self, seconds=10):
        self.socket.settimeout(seconds)
        header, payload = struct.unpack(">II", read_exactly(self.socket, 8))
        return unpb(read_exactly(self.socket, header + payload)[:header])

    def offer(self, vm, attempt):
        """Repeats the offer until it is accepted. Returns what begins each frame of that attempt."""
        about = pb(f1=vm, f2=attempt)
        for _ in range(100):
            self.send(about + pb(f10=b""))
            with contextlib.suppress(TimeoutError):
                if 11 in self.next(0.1):
                    return about
        raise RuntimeError("the offer was not accepted")


def packed(body):
    """As the simulated VM seals what it hands over: XXH3 of the bytes, which takes no key, and then the bytes."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    return struct.pack("<Q", xxh3(body, len(body))) + body


class Answered(Link):
    """The other end: a connection that an honest source has dialled, answered with the certificate in that directory."""

    def __init__(self, connection, certificates):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(certificates + "/tls.crt", certificates + "/tls.key")
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = context.wrap_socket(connection, server_side=True)
        self.channel = unpb(self.next()[3]).get(4, 0)
        self.send(pb(f4=pb(f1=2)))  # Welcome.

    def frames(self):
        """Each frame's header and payload, until the connection ends."""
        self.socket.settimeout(30)
        with contextlib.suppress(OSError):
            while True:
                header, payload = struct.unpack(">II", read_exactly(self.socket, 8))
                yield unpb(read_exactly(self.socket, header)), read_exactly(self.socket, payload)


def serve(listener, handle):
    """Calls handle(connection, number) on a thread for each of the first thousand connections."""

    def one(*arguments):
        with contextlib.suppress(OSError, KeyError):
            handle(*arguments)

    def accept():
        for number in range(1000):
            threading.Thread(target=one, args=(listener.accept()[0], number), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"
