"""Requests that must be refused. Each function sends one, and fails unless the refusal is clear."""

import contextlib
import math
import random
import ssl
import struct

import grpc
import pytest
from support.api import ATTACH, CALLS, CHANGES, TELL, Api
from support.certificates import dial, issue
from support.cluster import PATIENCE_S
from workload.messages import generated

peer_pb, cluster_pb = generated("peer"), generated("cluster")

# Wire type 7 does not exist, so nothing that starts with this is a message.
UNPARSABLE = b"\x0f"


def framed(payload=b"", **fields):
    header = peer_pb.Frame(**fields).SerializeToString()
    return struct.pack(">II", len(header), len(payload)) + header + payload


def read_frame(stream):
    """The next one that is an answer. A destination may ask any of its links for quiet at any time."""
    while True:
        header, payload = struct.unpack(">II", stream.read(8))
        frame = peer_pb.Frame.FromString(stream.read(header + payload)[:header])
        if not frame.HasField("quiet"):
            return frame


def expect(code, words, call):
    with pytest.raises(grpc.RpcError) as refused:
        call()
    assert refused.value.code().name in code.split("|") and words in refused.value.details(), refused.value


class Attacker:
    """It has a viewer's certificate, a host's named `rogue`, an operator's, and some that it has made itself."""

    def __init__(self, cluster, scratch):
        self.cluster = cluster
        self.random = random.Random(7)
        self.rogue = issue(cluster.dir / "certs", "host", "rogue")
        self.forged = issue(scratch, "host", "host-0")
        (self.forged / "ca.crt").write_bytes((self.rogue / "ca.crt").read_bytes())
        self.as_viewer, self.as_host = Api(cluster, cluster.viewer), Api(cluster, self.rogue)
        self.as_operator = Api(cluster)

    def attacks(self):
        """Each takes a migration that is under way."""
        return [getattr(self, name) for name in sorted(dir(self)) if name.startswith(("api_", "session_", "peer_"))]

    def api_change_by_a_viewer(self, migration):
        name = self.random.choice(CHANGES)
        target = {"name": migration.drain if "Drain" in name else migration.name}
        fields = target if name.startswith(("Cancel", "Pause")) else {}
        expect("PERMISSION_DENIED", "operator", lambda: getattr(self.as_viewer, name)(**fields))

    def api_call_by_a_host(self, _):
        name = self.random.choice(CALLS)
        call = getattr(self.as_host, name)
        expect("PERMISSION_DENIED", "host:rogue", lambda: list(call()) if name.startswith("Watch") else call())

    def api_call_with_a_forged_certificate(self, migration):
        stranger = Api(self.cluster, self.forged)
        with stranger.channel:
            expect("UNAVAILABLE", "", lambda: stranger.CancelMigration(name=migration.name))

    def api_nonsense(self, migration):
        spec = {"memory_bytes": 1 << 22}
        not_a_number = spec | {"behaviour": {"dirty_bytes_per_s": math.nan}}
        no_budget = {"name": migration.name, "settings": {"pause_budget_ms": 0}}
        name, fields, code, words = self.random.choice(
            [
                ("UpdateMigration", no_budget, "INVALID_ARGUMENT", "budget"),
                ("CreateVm", {"name": "a/../b", "spec": spec}, "INVALID_ARGUMENT", "name"),
                ("CreateVm", {"name": "nan", "spec": not_a_number}, "INVALID_ARGUMENT", "dirty"),
                ("CancelMigration", {"name": migration.name + "\0"}, "NOT_FOUND|INVALID_ARGUMENT", "migration"),
                ("FenceHost", {"name": migration.source, "run": 2**63}, "FAILED_PRECONDITION", "run"),
                ("RemoveHost", {"name": migration.source}, "FAILED_PRECONDITION", "host"),
                ("RecoverVms", {"names": [migration.vm], "earlier_journal": True}, "FAILED_PRECONDITION", "journal"),
                ("RecoverVms", {"names": ["x" * 100_000]}, "INVALID_ARGUMENT", "names"),
                ("StartDrain", {}, "INVALID_ARGUMENT", "selector"),
                ("GetVm", {"name": "x" * 100_000}, "NOT_FOUND|INVALID_ARGUMENT", "VM"),
            ]
        )
        expect(code, words, lambda: getattr(self.as_operator, name)(**fields))

    def api_garbage(self, _):
        call = self.as_operator.channel.unary_unary(f"/baton.v1.Baton/{self.random.choice(CHANGES)}")
        expect("INTERNAL|UNIMPLEMENTED", "", lambda: call(UNPARSABLE + self.random.randbytes(200), timeout=PATIENCE_S))

    def api_oversized(self, _):
        # A connection of its own, since a controller ends one that has sent 64 MiB which never became a message.
        with Api(self.cluster).channel as channel:
            call = channel.unary_unary("/baton.v1.Baton/CreateVms")
            expect("RESOURCE_EXHAUSTED", "larger than", lambda: call(bytes(9 << 20), timeout=PATIENCE_S))

    def session_as_another_host(self, migration):
        self._attach(self.as_host, "PERMISSION_DENIED", "rogue", hello={"spec": {"name": migration.source}})

    def session_by_an_operator(self, migration):
        self._attach(self.as_operator, "PERMISSION_DENIED", "host", hello={"spec": {"name": migration.source}})

    def session_without_a_hello(self, migration):
        self._attach(
            self.as_host, "INVALID_ARGUMENT", "Hello", change={"vm": migration.vm, "change": {"kind": "CLAIM"}}
        )

    def session_with_a_bad_hello(self, _):
        self._attach(self.as_host, "INVALID_ARGUMENT", "rack", hello={"spec": {"name": "rogue", "rack": "../"}})

    def session_as_a_controller(self, _):
        tell = self.as_host.channel.unary_unary(TELL)
        expect("PERMISSION_DENIED", "controller", lambda: tell(b"", timeout=PATIENCE_S))

    def peer_with_a_forged_certificate(self, migration):
        with pytest.raises(ssl.SSLError, match="ALERT"), self._dial(migration, self.forged) as stream:
            stream.read(1)

    def peer_that_is_no_host(self, migration):
        with self._dial(migration, self.cluster.operator) as stream:
            stream.write(self._hello(migration, source="local"))
            assert "only a host" in read_frame(stream).welcome.refusal

    def peer_as_the_source(self, migration):
        assert "rogue" in self._refusal(migration, self._hello(migration, source=migration.source))

    def peer_of_an_unknown_version(self, migration):
        assert "version" in self._refusal(migration, self._hello(migration, versions=[99]))

    def peer_on_a_link_that_is_not_there(self, migration):
        assert "link" in self._refusal(migration, self._hello(migration, channel=1))

    def peer_without_a_hello(self, migration):
        assert "Hello" in self._refusal(migration, framed(vm=migration.vm, attempt=1, grant={}))

    def peer_garbage(self, migration):
        assert "garbled" in self._refusal(migration, struct.pack(">II", 64, 0) + UNPARSABLE + self.random.randbytes(63))

    def peer_oversized(self, migration):
        assert self._refusal(migration, struct.pack(">II", 2**32 - 1, 2**32 - 1))

    def meddle(self, migration):
        """A real host speaks of an attempt that is not its own. That looks like a late frame, and is ignored."""
        attempt = {"vm": migration.vm, "attempt": migration.progress.attempt}
        kinds = ["offer", "finish", "grant", "abort", "turn_request"]
        with self._dial(migration, self.rogue) as stream:
            stream.write(self._hello(migration))
            assert read_frame(stream).welcome.version
            stream.write(b"".join(framed(**attempt, **{kind: {}}) for kind in kinds) + framed(ping={"stamp": 7}))
            assert read_frame(stream).pong.stamp == 7

    def _attach(self, caller, code, words, **message):
        request = cluster_pb.HostMessage(**message).SerializeToString()
        expect(code, words, lambda: list(caller.channel.stream_stream(ATTACH)(iter([request]), timeout=PATIENCE_S)))

    def _hello(self, migration, **changes):
        link = self.random.getrandbits(64)
        return framed(
            hello={"source": "rogue", "destination": migration.destination, "link": link, "versions": [2]} | changes
        )

    def _refusal(self, migration, data):
        with self._dial(migration, self.rogue) as stream:
            stream.write(data)
            welcome = read_frame(stream).welcome
        assert welcome.version == 0
        return welcome.refusal

    @contextlib.contextmanager
    def _dial(self, migration, certificates):
        with dial(self.cluster.flag(migration.destination, "--listen"), certificates, "baton-host") as connection:
            yield _Stream(connection)


class _Stream:
    def __init__(self, connection):
        self.read = connection.makefile("rb").read
        self.write = connection.sendall
