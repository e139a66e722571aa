"""A viewer gets its share of a controller and no more, and everyone else is still served."""

import time

import grpc
import pytest
from support.api import Api
from support.certificates import dial, issue
from support.cluster import SMALL, eventually
from workload.messages import pb

DATA, HEADERS, SETTINGS, PING, WINDOW_UPDATE = 0, 1, 4, 6, 8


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


def send_within_windows(connection, pieces):
    """At up to 13 MB/s. To overrun a window would have gRPC close the connection by itself."""
    windows = [65535, 65535]
    replies = connection.makefile("rb")
    for number, piece in enumerate(pieces):
        while min(windows) < len(piece):
            if len(header := replies.read(9)) < 9:
                raise ConnectionResetError
            payload = replies.read(int.from_bytes(header[:3], "big"))
            if header[3] == WINDOW_UPDATE:
                windows[header[8]] += int.from_bytes(payload, "big")
            elif header[3] == PING:
                connection.sendall(frame(PING, payload, flags=1, stream=0))
        connection.sendall(frame(DATA, piece))
        windows = [window - len(piece) for window in windows]
        time.sleep(0.005 if number % 4 == 0 else 0)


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
        with pytest.raises(OSError) as raised:
            send_within_windows(connection, [b"\0" + (1 << 30).to_bytes(4, "big"), *[bytes(1 << 14)] * 16000])
    assert not isinstance(raised.value, TimeoutError)
    assert "too many unfinished messages" in (cluster.dir / "controller-0/log").read_text()
    assert viewer.ListHosts().hosts
