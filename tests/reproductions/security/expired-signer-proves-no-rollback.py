"""One host alone has seen the store's latest writes. It stays away until the certificate that signed its position has expired,
and meanwhile the store comes back on an older disk. The others outvoted it, so the rollback went unnoticed. With --control,
the certificate is still good. Needs python3-cryptography."""

import datetime
import shutil
import time
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet

LIFE_S = 25


def shorten(c, file, seconds):
    old = x509.load_pem_x509_certificate(file.read_bytes())
    until = datetime.datetime.utcnow() + datetime.timedelta(seconds=seconds)
    new = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), old.serial_number, old.not_valid_before, until, list(old.extensions)
    )
    key = serialization.load_pem_private_key(Path(c.dir, "certs/authorities/cluster.key").read_bytes(), None)
    file.write_bytes(new.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))


def main():
    with Fleet("--hosts", 3) as c:
        file = Path(c.flag("controller-0", "--certs"), "tls.crt")
        renewed = file.read_bytes()
        for name in ("controller-0", "store-0", "host-1", "host-2"):
            c.stop(name)
        shutil.copytree(c.dir + "/store-0/data", c.top + "/old")
        shorten(c, file, 3600 if CONTROL else LIFE_S)
        expired_at = time.monotonic() + (0 if CONTROL else LIFE_S + 2)
        c.start("store-0", "controller-0")
        assert wait(lambda: file.read_bytes() in c.kept_by("host-0"), LIFE_S)
        for name in ("host-0", "controller-0", "store-0"):
            c.stop(name)

        file.write_bytes(renewed)
        c.mount_store_disk("old")
        time.sleep(max(0, expired_at - time.monotonic()))
        c.start("store-0", "controller-0", "host-0", "host-1", "host-2")
        noticed = lambda: c.ask("cluster", "show").get("restore", "0") != "0"
        assert wait(lambda: noticed() or c.log("controller-0", "unproven_rollback"), 60)
        return not wait(noticed, 5)


finish(main)
