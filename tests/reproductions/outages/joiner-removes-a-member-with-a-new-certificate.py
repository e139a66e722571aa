"""One member of five is down. Another gets a new certificate, and its old one is then revoked on one member at a time, as the runbook
says. Meanwhile the etcd of a third dies. That one adopts the revocation as it joins, and judges by the certificate that its old
connection showed. So it removes the sound member from Raft, the quorum is lost, and four sound members wait for the fifth. With
--control the old certificate is not revoked. Needs python3-grpcio."""

import os
import signal
import subprocess
import time

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import Stores


def main():
    with Stores("--hosts", 1, "--store-members", 5) as c:
        servings = lambda member: len(c.log(member, '"message":"serving"'))
        assert wait(lambda: all(servings(f"store-{i}") for i in range(5)), 60)
        confirms = lambda: wait(lambda: c.store_call(c.addresses()[1], "KV/Put", pb(f1="key")), 40)
        c.cut_power("store-4")
        assert confirms()
        certs = c.flag("store-0", "--certs")
        serial = subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in", certs + "/tls.crt"])
        c.run("certs", "--dir", c.dir + "/certs", "--role", "store", "store-0")
        time.sleep(5)
        before = servings("store-1")
        with open(c.flag("store-1", "--certs") + "/revoked", "ab") as revoked:
            revoked.write(b"serial=1234\n" if CONTROL else serial)
        assert wait(lambda: servings("store-1") > before, 40) and confirms()

        before = servings("store-3")
        os.kill(c.etcd_pid("store-3"), signal.SIGKILL)
        wait(lambda: servings("store-3") > before, 30)
        confirmed = confirms()
        for member in ("store-3", "store-0"):
            print(*c.log(member, '"message"')[-9:], sep="\n")
        return not confirmed


finish(main)
