"""Gaps that docs/security.md lists as not covered. Each test names its entry in journal/bugs."""

import contextlib
import socket
import ssl

import pytest
from support.certificates import issue
from support.cluster import PATIENCE_S


class GapIsOpen(AssertionError):
    pass


def open_bug(name):
    return pytest.mark.xfail(reason=f"open bug: {name}", raises=GapIsOpen, strict=True)


@open_bug("credentials-go-to-any-address")
def test_a_devices_password_is_not_presented_at_another_address(cluster, tmp_path):
    (tmp_path / "pdu").write_text("password=s3cret\n")
    agent = tmp_path / "fence_recorder"
    agent.write_text(f"#!/bin/sh\necho $(cat) >>{tmp_path}/calls\n")
    agent.chmod(0o755)
    cluster.restart("controller-0", "--fence-agents", str(tmp_path), "--fence-credentials", str(tmp_path))
    for address, status in (("127.0.0.1", 0), ("127.0.0.2", None)):
        device = f"fence_recorder ip={address} plug=1 credentials=pdu trusted"
        cluster.run("fencing", "devices", "host-0", device, status=status)
    if any("127.0.0.2" in call and "s3cret" in call for call in (tmp_path / "calls").read_text().splitlines()):
        raise GapIsOpen


@open_bug("command-line-knows-no-revocation")
def test_the_command_line_sends_nothing_to_a_revoked_controller(cluster):
    revoked = issue(cluster.dir / "certs", "controller", "former")
    cluster.run("revoke", revoked)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(revoked / "tls.crt", revoked / "tls.key")
    context.set_alpn_protocols(["h2"])
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(PATIENCE_S)
        access = (
            "--controllers",
            f"127.0.0.1:{server.getsockname()[1]}",
            "--certs",
            cluster.dir / "certs/operator-local",
        )
        with cluster.background("host", "list", *access), server.accept()[0] as connection:
            with contextlib.suppress(OSError), context.wrap_socket(connection, server_side=True) as secured:
                if secured.recv(1):
                    raise GapIsOpen
