"""The peer as a host of a cluster: it attaches to a controller, follows its records, and accepts links."""

import asyncio
import itertools
import random
import ssl
import threading

import grpc
from workload.messages import generated, pb, progress_pb

from .destination import Destination
from .source import Aborted, Source
from .wire import BROKEN, LEGACY, Connection, kind, tls

cluster_pb, record_pb = generated("cluster"), generated("record")
Change, Attempt = record_pb.Change, record_pb.Attempt


class LegacyHost:
    """Runs on a thread of its own for the length of a `with` block, which fails if any of its assertions did."""

    def __init__(self, name, certificates, controller):
        self.name, self.certificates, self.controller = name, certificates, controller
        # What a test may change: the version that it accepts, when its devices have loaded, and where it marks.
        self.version = LEGACY
        self.can_load = lambda stream: True
        self.markers = lambda cargo: cargo.markers
        # Each attempt so far, by VM and number.
        self.arrivals, self.departures = {}, {}
        self.views, self.cargoes, self.endings = {}, {}, {}
        # The control connection of each link that was accepted.
        self.controls = {}
        self.outbox = asyncio.Queue()
        self.tasks, self.errors = [], []

    def __enter__(self):
        self.stopping = threading.Event()
        self.thread = threading.Thread(target=lambda: asyncio.run(self.main()))
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.stopping.set()
        self.thread.join()
        if self.errors:
            raise self.errors[0]

    async def main(self):
        server = await asyncio.start_server(
            lambda *ends: self.spawn(self.serve(Connection(*ends))),
            "127.0.0.1",
            ssl=tls(self.certificates, ssl.PROTOCOL_TLS_SERVER),
        )
        async with server:
            self.spawn(self.attach("127.0.0.1:%d" % server.sockets[0].getsockname()[1]))
            while not self.stopping.is_set():
                await asyncio.sleep(0.1)
                self.outbox.put_nowait({"heartbeat": {}})
                self.follow_records()

    def spawn(self, work):
        def note_error(task):
            if not task.cancelled() and task.exception():
                self.errors.append(task.exception())

        self.tasks.append(asyncio.create_task(work))
        self.tasks[-1].add_done_callback(note_error)

    # The controller

    async def attach(self, address):
        files = [(self.certificates / name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt")]
        options = [("grpc.ssl_target_name_override", "baton-controller"), ("grpc.enable_http_proxy", 0)]
        spec = pb.HostSpec(name=self.name, rack="rack-0", peer_address=address, protocol=pb.PROTOCOL_LEGACY)
        spec.MergeFrom(pb.HostSpec(vm_slots=8, device_models=["a1"]))

        async def messages():
            yield cluster_pb.HostMessage(hello={"spec": spec, "instance": random.getrandbits(64)})
            while True:
                yield cluster_pb.HostMessage(**await self.outbox.get())

        async with grpc.aio.secure_channel(self.controller, grpc.ssl_channel_credentials(*files), options) as channel:
            codec = cluster_pb.HostMessage.SerializeToString, cluster_pb.ControllerMessage.FromString
            async for message in channel.stream_stream("/baton.cluster.Cluster/Attach", *codec)(messages()):
                for view in [message.change.view] if message.HasField("change") else message.records.views:
                    if view.revision >= self.views.get(view.vm, view).revision:
                        self.views[view.vm] = view

    def follow_records(self):
        """Asks for whatever each record lacks. Changes are idempotent, so this also repeats those that were lost."""
        for record in [view.record for view in self.views.values()]:
            if record.attempt.destination == self.name:
                self.follow_as_destination(record)
            elif record.owner == self.name and record.HasField("attempt"):
                self.follow_as_source(record)
            for leftover in record.leftovers:
                if leftover.host == self.name:
                    self.change(record.name, Change.RELEASE, leftover.attempt)

    def follow_as_destination(self, record):
        arrival = self.arrivals.get((record.name, record.attempt.number))
        if arrival and arrival.granted:
            self.cargoes[record.name] = arrival.cargo
            self.change(record.name, Change.CLAIM, record.attempt.number)
        elif record.attempt.state == Attempt.ASKED:
            self.change(record.name, Change.REFUSE, record.attempt.number, ending=lost("it was asked, with no grant"))

    def follow_as_source(self, record):
        key = record.name, record.attempt.number
        if key not in self.departures:
            cargo = self.cargoes[record.name]
            self.departures[key] = Source(record, cargo, self.markers(cargo), arm=lambda: self.arm(*key))
            self.spawn(self.depart(key))
        elif key in self.endings:
            change = Change.ASK if self.departures[key].granted else Change.CLOSE
            self.change(record.name, change, record.attempt.number, ending=self.endings[key])

    async def depart(self, key):
        try:
            await self.departures[key].run(self.certificates)
        except Aborted as aborted:
            [abort] = aborted.args
            self.endings[key] = {"failure": abort.failure, "retry": abort.retry}
        except BROKEN as error:
            self.endings[key] = lost(f"the link broke: {error}")

    async def arm(self, vm, number):
        while (attempt := self.views[vm].record.attempt).number == number:
            if attempt.state == Attempt.ARMED:
                return
            self.change(vm, Change.ARM, number)
            await asyncio.sleep(0.05)
        raise ConnectionAbortedError("the attempt was withdrawn")

    def change(self, vm, change, attempt, **more):
        self.outbox.put_nowait({"change": {"vm": vm, "change": {"kind": change, "attempt": attempt, **more}}})

    # Links from other hosts

    async def serve(self, connection):
        try:
            hello = (await connection.receive())[0].hello
            assert connection.is_host(hello.source) and hello.destination == self.name
            if self.version in hello.versions:
                connection.send(welcome={"version": self.version})
                await self.read_frames(connection, hello)
            else:
                connection.send(welcome={"refusal": f"only version {self.version} is spoken", "incompatible": True})
        except BROKEN:
            pass
        finally:
            connection.close()

    async def read_frames(self, connection, hello):
        # The control connection is welcomed before any other says Hello.
        control = self.controls.setdefault(hello.link, connection)
        chunks = itertools.count(1)
        while True:
            frame, payload = await connection.receive()
            if kind(frame) == "ping":
                control.send(pong=frame.ping)
            elif arrival := self.arrival_for(frame, hello.source, control):
                arrival.on_frame(frame, payload)
            if kind(frame) == "chunk":
                control.send(received={"channel": hello.channel, "chunks": next(chunks)})

    def arrival_for(self, frame, source, control):
        key = frame.vm, frame.attempt
        record = self.views.get(frame.vm, cluster_pb.RecordView()).record
        named = (record.owner, record.attempt.destination, record.attempt.number) == (source, self.name, frame.attempt)
        if named and kind(frame) == "offer" and key not in self.arrivals:
            self.arrivals[key] = Destination(record, control, self.can_load)
        if kind(frame) == "grant" and named and record.attempt.state == Attempt.ASKED:
            return None  # A refusal may be on its way to the store.
        return self.arrivals.get(key)


def lost(detail):
    return {"failure": {"reason": progress_pb.REASON_PEER_LOST, "detail": detail}, "retry": True}
