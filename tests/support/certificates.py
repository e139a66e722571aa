"""Makes certificates, and connects with them."""

import datetime
import socket
import ssl

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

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


def shorten(certificates, seconds, authority="cluster"):
    """Signs a certificate again, so that it expires that soon. Its authority must be beside its folder."""
    old = x509.load_pem_x509_certificate((certificates / "tls.crt").read_bytes())
    key = serialization.load_pem_private_key((certificates.parent / f"authorities/{authority}.key").read_bytes(), None)
    until = datetime.datetime.utcnow() + datetime.timedelta(seconds=seconds)
    fields = old.issuer, old.subject, old.public_key(), x509.random_serial_number(), old.not_valid_before, until
    new = x509.CertificateBuilder(*fields, list(old.extensions)).sign(key, hashes.SHA256())
    replace(certificates / "tls.crt", new.public_bytes(serialization.Encoding.PEM))
    return certificates


def replace(path, contents):
    draft = path.with_suffix(".draft")
    draft.write_bytes(contents)
    draft.replace(path)
