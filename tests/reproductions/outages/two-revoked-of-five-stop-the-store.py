"""Two members of five are stolen, so they are down, and their certificates are revoked on one member at a time, as the runbook
says. The first member can remove only one of them, so it gives up its identity. The three sound members never serve again. With
--control only one of the two certificates is revoked. Needs python3-grpcio."""

import subprocess
import time

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import Stores

STOLEN = ("store-3", "store-4")


def main():
    with Stores("--hosts", 1, "--store-members", 5) as c:
        assert wait(lambda: all(c.log(f"store-{i}", '"message":"serving"') for i in range(5)), 60)
        confirms = lambda: wait(lambda: c.store_call(c.addresses()[1], "KV/Put", pb(f1="key")), 40)
        c.cut_power(*STOLEN)
        assert confirms()
        serials = b"".join(
            subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in", c.flag(m, "--certs") + "/tls.crt"])
            for m in STOLEN[: 1 if CONTROL else 2]
        )
        before = c.etcd_pid("store-0")
        with open(c.flag("store-0", "--certs") + "/revoked", "ab") as revoked:
            revoked.write(serials)
        assert wait(lambda: c.etcd_pid("store-0") != before, 40)
        time.sleep(3)
        confirmed = confirms()
        print(*c.log("store-0", '"message"')[-6:], sep="\n")
        return not confirmed


finish(main)
