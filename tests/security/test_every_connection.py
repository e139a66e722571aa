"""Every listener, and every kind of outgoing connection, meets each kind of certificate that must get nothing from it.

Each also meets a good certificate, which shows that the test could tell. The command line knows of no revocation of a
controller, and etcd of none when it dials. The ports on which the store's members listen to each other are tried in
tests/store/member_security_test.cc.
"""

import base64
import contextlib
import http.client
import itertools
import queue
import random
import re
import select
import shutil
import socket
import ssl
import struct
import subprocess
import threading
import time
from pathlib import Path

import grpc
import pytest
from support.api import ATTACH, CALLS, TELL, Api
from support.certificates import issue, shorten
from support.cluster import PATIENCE_S, SMALL, Cluster, baton, eventually
from support.store import await_serving, edit_command, stop

from .hostile import framed, read_frame

HTTP2_GREETING = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"
STANDARD_CALLS = [
    "/grpc.health.v1.Health/Check",
    "/grpc.health.v1.Health/Watch",
    "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo",
    "/no.such.Service/Call",
]


def certificates(cluster, role, name, wrong_role):
    """Folders by what is wrong with them, the good one last. The cluster's own files are left as they are."""
    of_store = role.startswith("store")
    home = cluster.dir / f"pki-{random.getrandbits(32)}"

    def fresh(case, role=role):
        shutil.copytree(cluster.dir / "certs/authorities", home / case / "authorities")
        return issue(home / case, role, name)

    cases = {"none": None, "wrong role": fresh("wrong", wrong_role)}
    cases["expired"] = shorten(fresh("expired"), -60, "store" if of_store else "cluster")
    if not of_store:
        cases["revoked"] = fresh("revoked")
        revocation = cluster.json("revoke", cases["revoked"])["name"]
        for known in (folder / "run/.revoked" for folder in cluster.dir.glob("host-*")):
            if role in ("host", "controller"):
                eventually(lambda: known.exists() and revocation in known.read_text(), "the hosts to hear of it")
    return cases | {"good": fresh("good")}


def certificates_of_members(cluster, dialler):
    """One of them is revoked in the folder of certificates of whoever will dial."""
    revoked = certificates(cluster, "store", "impostor", "store-client")["good"]
    revoked = Path(shutil.copytree(revoked, revoked.parent.parent / "revoked/member"))
    Path(dialler, "revoked").write_bytes(serial_of(revoked))
    return {"revoked": revoked} | certificates(cluster, "store", "impostor", "store-client")


def as_etcd(member):
    """A folder beside the member's, with a certificate such as it signs for its etcd."""
    folder = member.with_name("etcd")
    folder.mkdir()
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=etcd -days 1".split()
    command += ["-addext", "subjectAltName=DNS:baton-store-admin", "-addext", "basicConstraints=CA:FALSE"]
    command += ["-CA", member / "tls.crt", "-CAkey", member / "tls.key", "-keyout", folder / "tls.key"]
    (folder / "tls.crt").write_bytes(subprocess.check_output(command) + (member / "tls.crt").read_bytes())
    return folder


def serial_of(folder):
    return subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in", folder / "tls.crt"])


def assert_only_the_good_one(cases, succeeds):
    assert [case for case, folder in cases.items() if succeeds(folder)] == ["good"]


def tls(protocol, folder, alpn=()):
    """It shows the certificate in that folder, if any, and checks none."""
    context = ssl.SSLContext(protocol)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(alpn)
    if folder:
        context.load_cert_chain(folder / "tls.crt", folder / "tls.key")
    return context


def dial(address, folder, alpn=()):
    return tls(ssl.PROTOCOL_TLS_CLIENT, folder, alpn).wrap_socket(
        socket.create_connection(address.split(":"), PATIENCE_S)
    )


@pytest.fixture(scope="module")
def listening():
    with Cluster("--hosts", "1") as cluster:
        yield cluster


def is_let_in(cluster, folder, path):
    """A call that is refused must be so before it has sent a message. The good certificate's sends none at all."""
    files = [(folder / name).read_bytes() for name in ("tls.key", "tls.crt")] if folder else []
    credentials = grpc.ssl_channel_credentials((cluster.operator / "ca.crt").read_bytes(), *files)
    options = [("grpc.ssl_target_name_override", "baton-controller"), ("grpc.use_local_subchannel_pool", 1)]
    messages = queue.Queue()
    if folder and folder.parent.name == "good":
        messages.put(None)
    with grpc.secure_channel(cluster.controllers[0], credentials, [*options, ("grpc.enable_http_proxy", 0)]) as channel:
        call = channel.stream_stream(path)(iter(messages.get, None), timeout=PATIENCE_S)
        with contextlib.suppress(grpc.RpcError):
            list(call)
        messages.put(None)
        return call.code().name not in ("UNAVAILABLE", "UNAUTHENTICATED", "PERMISSION_DENIED")


@pytest.mark.parametrize(
    "role, wrong_role, paths",
    [
        ("operator", "host", [f"/baton.v1.Baton/{name}" for name in CALLS]),
        ("viewer", "host", STANDARD_CALLS),
        ("host", "operator", [ATTACH]),
        ("controller", "operator", [TELL]),
    ],
    ids=["api", "standard calls", "attach", "gossip"],
)
def test_a_controllers_port(listening, role, wrong_role, paths):
    cases = certificates(listening, role, "caller", wrong_role)
    for path in paths:
        assert_only_the_good_one(cases, lambda folder: is_let_in(listening, folder, path))


@pytest.mark.parametrize("channel", [0, 1, 2])
def test_a_hosts_port(listening, channel):
    cases = certificates(listening, "host", "caller", "operator")

    def is_welcomed(stack, folder, link, channel):
        with contextlib.suppress(OSError, struct.error):
            connection = stack.enter_context(dial(listening.flag("host-0", "--listen"), folder))
            hello = {"source": "caller", "destination": "host-0", "link": link, "channel": channel, "versions": [2]}
            connection.sendall(framed(hello=hello))
            return read_frame(connection.makefile("rb")).welcome.version > 0

    def joins_a_link(folder):
        with contextlib.ExitStack() as stack:
            link = random.getrandbits(64)
            assert channel == 0 or is_welcomed(stack, cases["good"], link, 0)
            return is_welcomed(stack, folder, link, channel)

    assert_only_the_good_one(cases, joins_a_link)


def test_the_web_page(listening):
    def is_served(folder):
        # The command line would not make a pass with every one of these.
        statement = b"Baton web pass until %d" % (time.time() + 3600)
        signed = folder and subprocess.check_output(
            ["openssl", "cms", "-sign", "-binary", "-nodetach", "-noattr", "-outform", "DER"]
            + ["-signer", folder / "tls.crt", "-inkey", folder / "tls.key"],
            input=statement,
        )
        headers = {"Authorization": b"Bearer " + base64.urlsafe_b64encode(signed).rstrip(b"=")} if folder else {}
        address, context = listening.flag("controller-0", "--web"), tls(ssl.PROTOCOL_TLS_CLIENT, None)
        with contextlib.closing(http.client.HTTPSConnection(address, context=context)) as web:
            web.request("GET", "/api/summary", headers=headers)
            return web.getresponse().status == 200

    assert_only_the_good_one(certificates(listening, "viewer", "reader", "host"), is_served)


def test_the_stores_port_for_clients(start_cluster):
    cluster = start_cluster("--hosts", "1")

    def is_answered(folder):
        with contextlib.suppress(OSError), dial(cluster.flag("controller-0", "--store"), folder, ["h2"]) as store:
            store.sendall(HTTP2_GREETING)
            return store.recv(1)

    cases = certificates(cluster, "store-client", "caller", "operator")
    stolen = issue(cluster.dir / "certs", "store-client", "caller")
    stop(cluster, "store-0")
    Path(cluster.flag("store-0", "--certs"), "revoked").write_bytes(serial_of(stolen))
    cluster.run("up")
    eventually(lambda: is_answered(cases["good"]), "the store to serve")
    assert_only_the_good_one({"revoked": stolen} | cases, is_answered)


class Impostor(contextlib.AbstractContextManager):
    """Answers whoever dials with the certificate under test, and notes whether it is then sent anything."""

    def __init__(self, real=None):
        """With `real`, every other connection is passed on to that address: a link's control connection."""
        self._listener, self._real = socket.create_server(("127.0.0.1", 0)), real
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self._test = None, queue.Queue()
        threading.Thread(target=self._accept, daemon=True).start()

    def __exit__(self, *_):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def is_sent_anything(self, folder, provoke=lambda: None):
        """On the next connection. That may end for some other reason, so a good certificate waits for another."""
        self._test = _, heard = folder, queue.Queue()
        provoke()
        if folder and folder.parent.name == "good":
            return eventually(lambda: heard.get(timeout=PATIENCE_S), "the good certificate to be sent something")
        return heard.get(timeout=PATIENCE_S)

    def _accept(self):
        with contextlib.suppress(OSError):
            for number in itertools.count():
                serve = self._pass_on if self._real and number % 2 == 0 else self._answer
                threading.Thread(target=serve, args=(self._listener.accept()[0], *self._test), daemon=True).start()

    def _answer(self, connection, folder, heard):
        data = b""
        with connection, contextlib.suppress(OSError):
            with tls(ssl.PROTOCOL_TLS_SERVER, folder, ["h2"]).wrap_socket(connection, server_side=True) as stream:
                data = stream.recv(1)
        heard.put(bool(data))

    def _pass_on(self, connection, *_):
        with connection, contextlib.suppress(OSError), socket.create_connection(self._real.split(":")) as real:
            while True:
                for ready in select.select([connection, real], [], [])[0]:
                    if not (data := ready.recv(65536)):
                        return
                    (real if ready is connection else connection).sendall(data)


def redirect(cluster, program, flag, address):
    stop(cluster, program)
    edit_command(cluster, program, lambda command: with_flag(command, flag, address))
    cluster.start_only(program)


def with_flag(command, flag, value):
    at = command.index(flag) if flag in command else len(command)
    return command[:at] + [flag, value] + command[at + 2 :]


@pytest.mark.parametrize("connection", ["control", "channel"])
def test_a_host_that_dials_a_host(start_cluster, connection):
    cluster = start_cluster("--hosts", "2")
    cases = certificates(cluster, "host", "host-1", "controller")
    cluster.run("vm", "create", "web", "--count", len(cases), "--on", "host-0", *SMALL)
    names = (f"web-{number}" for number in itertools.count())
    with Impostor(cluster.flag("host-1", "--listen") if connection == "channel" else None) as impostor:
        redirect(cluster, "host-1", "--advertise", impostor.address)
        eventually(lambda: impostor.address in str(cluster.json("host", "show", "host-1")), "the new address")
        cluster.await_state("host", "host-1", "UP")
        migrate = lambda: cluster.run("migrate", next(names), "--to", "host-1", "--no-wait")
        assert_only_the_good_one(cases, lambda folder: impostor.is_sent_anything(folder, migrate))


def test_a_host_that_dials_a_controller(start_cluster):
    cluster = start_cluster("--hosts", "1")
    cases = certificates(cluster, "controller", "impostor", "host")
    with Impostor() as impostor:
        redirect(cluster, "host-0", "--controllers", impostor.address)
        assert_only_the_good_one(cases, impostor.is_sent_anything)


def test_a_controller_that_dials_a_controller(start_cluster):
    cluster = start_cluster("--hosts", "1", "--controller-count", "2")
    cases = certificates(cluster, "controller", "controller-1", "host")
    eventually(lambda: Api(cluster).ListRevocations().revocations, "controller-0 to know of the revocation")
    stop(cluster, "host-0")
    with Impostor() as impostor:
        redirect(cluster, "controller-1", "--advertise", impostor.address)
        assert_only_the_good_one(cases, impostor.is_sent_anything)


def test_a_controller_that_dials_the_store(start_cluster):
    cluster = start_cluster("--hosts", "1")
    cases = certificates_of_members(cluster, cluster.flag("controller-0", "--store-certs"))
    with Impostor() as impostor:
        redirect(cluster, "controller-0", "--store", impostor.address)
        assert_only_the_good_one(cases, impostor.is_sent_anything)


def test_a_member_of_the_store_that_asks_another_for_its_report(start_cluster):
    cluster = start_cluster("--hosts", "1")
    cases = certificates_of_members(cluster, cluster.flag("store-0", "--certs"))
    with Impostor() as impostor:
        peer_port = int(impostor.address.split(":")[1]) - 1
        other = f"impostor=127.0.0.1:1:{peer_port}"
        redirect(cluster, "store-0", "--members", cluster.flag("store-0", "--members") + "," + other)
        assert_only_the_good_one(cases, impostor.is_sent_anything)


def test_a_member_of_the_store_that_joins_through_another(start_cluster):
    cluster = start_cluster("--hosts", "1", "--store-members", "3")
    cases = certificates_of_members(cluster, cluster.flag("store-0", "--certs"))
    for case in ("revoked", "good"):
        cases[case] = as_etcd(cases[case])
    await_serving(cluster, "store-1", "store-2")
    with Impostor() as impostor:
        port = impostor.address.split(":")[1]
        members = cluster.flag("store-0", "--members")
        for member, client_port in ("store-1", port), ("store-2", 1):
            members = re.sub(rf"({member}=[\d.]+):\d+", rf"\1:{client_port}", members)
        redirect(cluster, "store-0", "--members", members)
        assert_only_the_good_one(cases, impostor.is_sent_anything)


def test_the_command_line_that_dials_a_controller(listening):
    cases = certificates(listening, "controller", "impostor", "host")
    del cases["revoked"]
    with Impostor() as impostor:
        flags = "--controllers", impostor.address, "--certs", listening.operator, "--timeout", "3s"
        call = lambda: baton("host", "list", *flags, status=None)
        assert_only_the_good_one(cases, lambda folder: impostor.is_sent_anything(folder, call))


def test_the_command_line_that_dials_the_store(listening, tmp_path):
    client = issue(listening.dir / "certs", "store-client", "archivist")
    cases = certificates_of_members(listening, client)
    for case, folder in cases.items():
        # The command dials more than once, so each case has a port of its own.
        with Impostor() as impostor:
            flags = "--store", impostor.address, "--store-certs", client, "--timeout", "3s"
            call = lambda: baton("cluster", "backup", tmp_path / "backup", *flags, status=None)
            assert impostor.is_sent_anything(folder, call) == (case == "good"), case
