"""Speaks to a controller with a real host's certificate, as someone who had taken that host over would."""

import contextlib
import queue
import random
import threading
import time

import grpc
from workload.messages import generated

from .api import ATTACH, channel
from .cluster import PATIENCE_S

HostMessage, ControllerMessage = generated("cluster").HostMessage, generated("cluster").ControllerMessage
# A journal entry that replaces all the others.
JUNK = {"to": 1, "content": b"junk", "compacts": True}


def monotonic_ms():
    return int(time.monotonic() * 1000)


class RogueHost(contextlib.AbstractContextManager):
    def __init__(self, cluster, name, answers_challenges=True, seen=None, version="0.3.0"):
        """With `seen`, a position of the store to show, it need not be welcomed."""
        if answers_challenges:
            # The controller hangs up on a Hello whose registration loses to its own write that the host is away.
            cluster.await_state("host", name, "UNREACHABLE")
        self._outgoing, self._incoming = queue.Queue(), queue.Queue()
        self._channel = channel(cluster, cluster.dir / f"certs/host-{name}")
        attach = self._channel.stream_stream(ATTACH, HostMessage.SerializeToString, ControllerMessage.FromString)
        self.call = attach(iter(self._outgoing.get, None))
        spec = {"name": name, "rack": "rack-0", "peer_address": "127.0.0.1:1", "vm_slots": 64, "protocol": 2}
        spec["version"] = version
        self._clock = {}
        self.refusal = ""
        self._hello = {"spec": spec, "instance": random.getrandbits(64), "seen": seen}
        if answers_challenges:
            self._hello["machine"] = {"boot_id": "rogue"}
        self.send(hello=self._hello)
        for work in (self._read, self._beat):
            threading.Thread(target=work, daemon=True).start()
        self.welcome = self.next("welcome")
        assert self.welcome or seen or not answers_challenges, self.call.details()

    def __exit__(self, *_):
        self._outgoing.put(None)
        self._channel.close()

    def send(self, **fields):
        self._outgoing.put(HostMessage(**fields))

    def next(self, kind):
        """The next message of that kind, or None once the stream has ended."""
        give_up = time.monotonic() + PATIENCE_S
        while message := self._incoming.get(timeout=PATIENCE_S):
            assert time.monotonic() < give_up, f"gave up waiting for a message of kind {kind}"
            if message.HasField(kind):
                return getattr(message, kind)
        self._incoming.put(None)
        return None

    def change(self, vm, **change):
        """Returns the VM's record afterwards, or None if the stream ended."""
        self.send(change={"vm": vm, "change": change})
        reply = self.next("change")
        return reply and reply.view.record

    def claim(self, record):
        """Lists a running copy of that VM, with an epoch far above the record's."""
        copy = {"vm": record.name, "vm_id": record.id, "lineage": record.lineage, "epoch": record.epoch + 1000}
        copy |= {"spec": record.spec, "cluster_id": self.welcome.cluster_id, "snapshot": JUNK}
        self.send(unrecorded={"copies": [copy]})

    def _read(self):
        with contextlib.suppress(grpc.RpcError):
            for message in self.call:
                if message.HasField("challenge"):  # It claims to be on the same machine, and to have found nothing.
                    asked = message.challenge
                    self._clock["boot_id"] = asked.machine.boot_id
                    self.send(hello=self._hello | {"machine": asked.machine, "answer": {"revision": asked.revision}})
                if message.heartbeat.HasField("time"):
                    self._clock |= {"heard": message.heartbeat.time, "heard_at_ms": monotonic_ms()}
                self.refusal = message.refused or self.refusal
                self._incoming.put(message)
        self._incoming.put(None)

    def _beat(self):
        while not self.call.done():
            self.send(heartbeat={"clock": self._clock | {"sent_at_ms": monotonic_ms()}})
            time.sleep(0.2)
