"""A viewer gets its share of a controller and no more, and everyone else is still served."""

import time

import grpc
import pytest
from support.api import Api
from support.certificates import dial, issue
from support.cluster import SMALL, eventually
from workload.messages import pb

DATA, HEADERS, SETTINGS = 0, 1, 4


def frame(kind, payload, flags=0, stream=1):
    """Of HTTP/2. No gRPC client will leave a message unfinished."""
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload


def begin_call(connection, path):
    headers = {":method": "POST", ":scheme": "https", ":path": path, ":authority": "baton-controller"}
    headers |= {"content-type": "application/grpc", "te": "trailers"}
    block = "".join(f"\0{chr(len(name))}{name}{chr(len(value))}{value}" for name, value in headers.items())
    connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, b"", stream=0))
    connection.recv(4096)
    connection.sendall(frame(SETTINGS, b"", flags=1, stream=0) + frame(HEADERS, block.encode(), flags=4))


def refusal_of(watch):
    try:
        next(watch)
    except grpc.RpcError as error:
        return error.code().name, error.details()
    return None, ""


def migrate_once(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    cluster.run("migrate", "web")


def test_a_huge_filter_is_refused(cluster):
    migrate_once(cluster)
    viewer = Api(cluster, cluster.viewer)
    for count, culprit in [(1_000_000, "bytes"), (1000, "MigrationFilter.states")]:
        status, message = refusal_of(viewer.WatchMigrations(states=[pb.Migration.COMPLETED] * count))
        assert status == "INVALID_ARGUMENT" and culprit in message
    assert next(viewer.WatchMigrations(states=[pb.Migration.COMPLETED])).vm == "web"


def test_one_viewer_cannot_take_every_watch_even_over_many_connections(cluster):
    migrate_once(cluster)
    connections = [Api(cluster, cluster.viewer) for _ in range(4)]
    watches = [connection.WatchMigrations() for connection in connections for _ in range(25)]
    statuses = [refusal_of(watch)[0] for watch in watches]
    assert (statuses.count(None), statuses.count("RESOURCE_EXHAUSTED")) == (64, 36)

    other = Api(cluster, issue(cluster.dir / "certs", "viewer", "other"))
    assert next(other.WatchMigrations()).vm == "web"
    for watch in watches:
        watch.cancel()
    eventually(lambda: refusal_of(connections[0].WatchMigrations())[0] is None, "its watches to be given back")


def test_a_connection_that_sends_a_message_without_end_is_closed(cluster):
    """gRPC would buffer all of it before it looked at the size."""
    viewer = Api(cluster, cluster.viewer)
    viewer.ListHosts()
    with dial(cluster.controllers[0], cluster.viewer, "baton-controller", alpn=["h2"]) as connection:
        begin_call(connection, "/baton.v1.Baton/ListHosts")
        connection.sendall(frame(DATA, b"\0" + (1 << 30).to_bytes(4, "big")))
        with pytest.raises(OSError):
            # Slowly enough for the controller to widen the stream's window, which nothing here reads.
            for _ in range(4000):
                connection.sendall(frame(DATA, bytes(1 << 14)) * 4)
                time.sleep(0.005)
    assert "too many unfinished messages" in (cluster.dir / "controller-0/log").read_text()
    assert viewer.ListHosts().hosts
