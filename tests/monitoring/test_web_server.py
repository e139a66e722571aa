"""What the web server refuses, and that no client can cost it much."""

import contextlib
import http.client
import socket
import ssl
import time

import pytest
from support.certificates import issue
from support.cluster import PATIENCE_S


def address(cluster):
    host, port = cluster.flag("controller-0", "--web").split(":")
    return host, int(port)


def connect(cluster):
    tls = ssl.create_default_context(cafile=cluster.viewer / "ca.crt")
    return contextlib.closing(http.client.HTTPSConnection(*address(cluster), context=tls, timeout=PATIENCE_S))


def pass_of(cluster, certificates):
    return cluster.json("web", "--certs", certificates)["link"].split("#pass=")[1]


def status(connection, path="/api/summary", web_pass=None, method="GET", **options):
    connection.request(method, path, headers={"Authorization": f"Bearer {web_pass}"} if web_pass else {}, **options)
    response = connection.getresponse()
    response.read()
    return response.status


def test_only_the_pass_of_a_viewer_or_an_operator_opens_the_data(shared_cluster, tmp_path):
    stranger = issue(tmp_path, "operator", "stranger")
    issued = shared_cluster.dir / "certs"
    refused = [issued / "host-host-0", issued / "store-client-controller-0", stranger]
    with connect(shared_cluster) as connection:
        for holder in (shared_cluster.viewer, shared_cluster.operator):
            assert status(connection, web_pass=pass_of(shared_cluster, holder)) == 200
        for web_pass in [None, "nonsense", *(pass_of(shared_cluster, holder) for holder in refused)]:
            assert status(connection, web_pass=web_pass) == 401


@pytest.mark.parametrize(
    "request_, wanted",
    [
        ({"path": "/../../etc/passwd"}, 404),
        ({"path": "/api/migration?name=ghost&&==&"}, 404),
        ({"path": "/" + "x" * 8192}, 400),
        ({"method": "DELETE"}, 405),
        ({"body": b"x"}, 400),
    ],
)
def test_a_bad_request_is_refused(shared_cluster, request_, wanted):
    with connect(shared_cluster) as connection:
        assert status(connection, web_pass=pass_of(shared_cluster, shared_cluster.viewer), **request_) == wanted


def test_a_client_that_trickles_is_dropped(shared_cluster):
    with connect(shared_cluster) as connection, pytest.raises(OSError):
        connection.send(b"GET /")
        for _ in range(PATIENCE_S):
            connection.sock.send(b"x")
            time.sleep(1)


def test_strangers_who_hold_connections_open_cost_little_and_keep_no_viewer_out(shared_cluster):
    web_pass = pass_of(shared_cluster, shared_cluster.viewer)
    with contextlib.ExitStack() as stack:
        strangers = [stack.enter_context(socket.create_connection(address(shared_cluster))) for _ in range(400)]
        assert status(stack.enter_context(connect(shared_cluster)), web_pass=web_pass) == 200
        assert all(stranger.recv(1, socket.MSG_DONTWAIT) == b"" for stranger in strangers[:-128])


def test_a_replaced_certificate_is_served_at_once(shared_cluster):
    def serial():
        with connect(shared_cluster) as connection:
            connection.connect()
            return connection.sock.getpeercert()["serialNumber"]

    before = serial()
    issue(shared_cluster.dir / "certs", "controller", "controller-0")
    assert serial() != before
