"""A controller's key was stolen, and its certificate revoked. That certificate then expires, and the operator lifts the revocation,
as the runbook says to. But a store position is believed whatever the age of its signer's certificate. So a host that was taken
over signs a false one with the expired key, and the cluster takes its store for rolled back. The liar then claims another host's
VM, whose agent is restarting, and owns its record; the real copy confirms no write. With --control, the revocation is not lifted.
Needs python3-grpcio and python3-cryptography."""

import contextlib
import datetime
import queue
import sys
import time

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from rig.cluster import finish, pb, varint, wait
from rig.site_events import SMALL, Site
from rig.wire_tricks import TakenOver, fixed


def short_lived_controller(c, seconds):
    c.run("certs", "--dir", c.dir + "/certs", "--role", "controller", "stolen")
    read = lambda name: open(f"{c.dir}/certs/{name}", "rb").read()
    old = x509.load_pem_x509_certificate(read("controller-stolen/tls.crt"))
    until = datetime.datetime.utcnow() + datetime.timedelta(seconds=seconds)
    new = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), old.serial_number, old.not_valid_before, until, list(old.extensions)
    )
    pem = new.sign(
        serialization.load_pem_private_key(read("authorities/cluster.key"), None), hashes.SHA256()
    ).public_bytes(serialization.Encoding.PEM)
    open(c.dir + "/certs/controller-stolen/tls.crt", "wb").write(pem)
    return pem, serialization.load_pem_private_key(read("controller-stolen/tls.key"), None)


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-1", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        pem, key = short_lived_controller(c, 2)
        c.run("revoke", c.dir + "/certs/controller-stolen", "--reason", "stolen")
        time.sleep(4)
        if "--control" not in sys.argv:
            c.say("revocation", "lift", c.dir + "/certs/controller-stolen")
        c.stop("host-0")
        liar = TakenOver(c, "host-0")
        record = liar.change("db", f1=0)  # LOOK.
        c.stop("host-1")

        statement = f"Baton's store of {c.state()['id']} reached 7 7 1 after []"
        position = (
            fixed(1, 7) + fixed(3, 7) + pb(f2=1, f4=key.sign(statement.encode(), ec.ECDSA(hashes.SHA256())), f5=pem)
        )
        hellos = queue.Queue()
        hellos.put(pb(f1=liar.hello + pb(f21=position)))
        with contextlib.suppress(Exception):
            next(liar.channel.stream_stream("/baton.cluster.Cluster/Attach")(iter(hellos.get, None), timeout=3))
        rolled_back = wait(lambda: int(c.ask("cluster", "show").get("restore", 0)) != 0, 10)
        print("the cluster says that its store was restored:", rolled_back)
        if rolled_back:
            liar = TakenOver(c, "host-0")
            copy = pb(f1="db", f3=record[4] + 1000, f7=pb(f2=1, f3="junk", f4=1), f8=record[2], f9=c.state()["id"])
            liar.out.put(pb(f20=pb(f1=copy + varint(2 << 3 | 1) + record[30])))
            time.sleep(2)
        c.start("host-1")
        serves = wait(lambda: c.serves("db", 1, 111), 15)
        print("db serves on host-1:", serves)
        c.say("vm", "list")
        return rolled_back or not serves


finish(main)
