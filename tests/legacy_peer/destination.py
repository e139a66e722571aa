"""One attempt as a legacy destination sees it. It asserts what docs/protocol.md requires of a source."""

from dataclasses import dataclass, field

from .wire import PAGE_BYTES, devices_of, kind, window


@dataclass
class Cargo:
    """A paused VM, as the bytes that brought it."""

    streams: list
    pages: dict = field(default_factory=dict)
    markers: dict = field(default_factory=dict)
    finish: object = None


class Destination:
    def __init__(self, record, control, can_load):
        self.address = {"vm": record.name, "attempt": record.attempt.number}
        self.control = control
        self.can_load = can_load
        self.devices = devices_of(record.spec)
        self.cargo = Cargo(streams=[bytearray() for _ in self.devices])
        # Chunks that have passed an earlier one, by device and offset.
        self.early = {}
        self.loaded = [0] * len(self.devices)
        self.memory_chunks = 0
        self.acknowledged = self.prepared = self.granted = False
        self.heard = []

    def on_frame(self, frame, payload):
        self.heard.append(frame)
        getattr(self, f"on_{kind(frame)}")(getattr(frame, kind(frame)), payload)
        self.acknowledge_if_loaded()
        self.prepare_if_whole()

    def on_offer(self, *_):
        self.send(accept={})

    def on_chunk(self, chunk, payload):
        if chunk.HasField("device"):
            self.take(chunk.device, chunk.offset, payload)
        elif chunk.pages:
            runs = zip(chunk.pages[::2], chunk.pages[1::2])
            pages = [page for first, count in runs for page in range(first, first + count)]
            assert len(payload) == len(pages) * PAGE_BYTES
            self.cargo.pages |= {page: payload[i * PAGE_BYTES : (i + 1) * PAGE_BYTES] for i, page in enumerate(pages)}
            self.memory_chunks += 1

    def on_marker(self, marker, _):
        assert marker.device not in self.cargo.markers, "a second marker"
        # Only reusable sources send to this peer, and they hold their markers back.
        assert marker.offset <= self.loaded[marker.device], "a marker before its initial state was loaded"
        self.cargo.markers[marker.device] = marker.offset

    def on_turn_request(self, request, _):
        assert self.acknowledged, "a turn was asked for with the gate closed"
        self.send(turn={"number": request.number})

    def on_turn_over(self, *_):
        pass

    def on_abort(self, *_):
        assert not self.granted

    def on_finish(self, finish, _):
        self.cargo.finish = finish

    def on_grant(self, seal, _):
        assert self.prepared and seal == self.cargo.finish.seal
        self.granted = True
        self.send(running={})

    def take(self, device, offset, payload):
        stream = self.cargo.streams[device]
        assert offset >= len(stream) and (device, offset) not in self.early, "a byte was sent twice"
        assert offset + len(payload) <= len(stream) + window(self.devices[device]), "the window was overrun"
        self.early[device, offset] = payload
        while (device, len(stream)) in self.early:
            stream += self.early.pop((device, len(stream)))
        if self.can_load(stream):
            self.loaded[device] = len(stream)
        self.send(loading={"devices": [{"device": device, "taken": len(stream), "loaded": self.loaded[device]}]})

    def acknowledge_if_loaded(self):
        if not self.acknowledged and len(self.cargo.markers) == len(self.devices):
            self.acknowledged = True
            self.send(legacy_ack={})

    def prepare_if_whole(self):
        finish = self.cargo.finish
        if self.prepared or not finish:
            return
        if self.memory_chunks == finish.memory_chunks and self.loaded == list(finish.stream_ends):
            # Only a VM process can work out a digest. The next host checks this one.
            self.prepared = True
            self.send(prepared=finish.seal)

    def send(self, **fields):
        self.control.send(**self.address, **fields)
