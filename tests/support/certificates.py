"""Makes certificates, and connects with them."""

import socket
import ssl

from .cluster import PATIENCE_S, baton


def issue(directory, role, name):
    """By the authority in that directory, which is made if need be. Returns the new certificate's folder."""
    baton("certs", "--dir", directory, "--role", role, name)
    return directory / f"{role}-{name}"


def dial(address, certificates, server_name, alpn=()):
    context = ssl.create_default_context(cafile=certificates / "ca.crt")
    context.load_cert_chain(certificates / "tls.crt", certificates / "tls.key")
    context.set_alpn_protocols(alpn)
    return context.wrap_socket(socket.create_connection(address.split(":"), PATIENCE_S), server_hostname=server_name)
