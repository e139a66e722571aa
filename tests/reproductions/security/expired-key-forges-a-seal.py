"""An expired signer is believed if what it signed has the store's seal. A host that was taken over tries false positions: with an old
key that was never revoked, and no seal or a wrong one; and with the right seal, from a backup, and a key whose revocation was lifted.
With --control, the key that was never revoked has the right seal, and must be believed. That shows the forgeries to be well made.
Needs python3-grpcio and python3-cryptography."""

import contextlib
import datetime
import hmac
import queue
import re
import time
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from rig.cluster import finish, pb, varint, wait
from rig.lost_records import CONTROL, Fleet
from rig.wire_tricks import TakenOver, fixed


def short_lived_controller(c, name):
    c.run("certs", "--dir", c.dir + "/certs", "--role", "controller", name)
    home = Path(c.dir, "certs", "controller-" + name)
    old = x509.load_pem_x509_certificate((home / "tls.crt").read_bytes())
    until = datetime.datetime.utcnow() + datetime.timedelta(seconds=2)
    new = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), old.serial_number, old.not_valid_before, until, list(old.extensions)
    )
    key_in = lambda file: serialization.load_pem_private_key(file.read_bytes(), None)
    signed = new.sign(key_in(Path(c.dir, "certs/authorities/cluster.key")), hashes.SHA256())
    return signed.public_bytes(serialization.Encoding.PEM), key_in(home / "tls.key")


def is_believed(c, liar, signer, secret):
    pem, key = signer
    statement = f"Baton's store of {c.state()['id']} reached 7 7 1 after []".encode()
    signature = key.sign(statement, ec.ECDSA(hashes.SHA256()))
    seal = b"" if secret is None else hmac.digest(secret, statement, "sha256")
    hellos = queue.Queue()
    hellos.put(pb(f1=liar.hello + pb(f21=fixed(1, 7) + fixed(3, 7) + pb(f2=1, f4=signature + seal, f5=pem))))
    with contextlib.suppress(Exception):
        next(liar.channel.stream_stream("/baton.cluster.Cluster/Attach")(iter(hellos.get, None), timeout=3))
    return wait(lambda: int(c.ask("cluster", "show").get("restore", 0)) != 0, 30 if CONTROL else 3)


def main():
    with Fleet("--hosts", 2) as c:
        old, stolen = short_lived_controller(c, "old"), short_lived_controller(c, "stolen")
        c.run("revoke", c.dir + "/certs/controller-stolen")
        time.sleep(4)
        c.run("revocation", "lift", c.dir + "/certs/controller-stolen")
        c.backup("backup")
        field = re.escape(varint(250 << 3 | 2) + varint(64))
        secret = re.search(field + b"([0-9a-f]{64})", Path(c.top, "backup").read_bytes())[1]
        c.stop("host-0")
        liar = TakenOver(c, "host-0")
        if CONTROL:
            return not is_believed(c, liar, old, secret)
        tries = [(old, None), (old, b""), (old, b"0" * 64), (stolen, secret)]
        return any(is_believed(c, liar, *each) for each in tries)


finish(main)
