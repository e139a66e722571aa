"""The certificate of one member of the store is stolen. The member is given a new one, as install.md says, and the old
one is then revoked on one member at a time, as the runbook says. The members still ask each other for reports over the
connections that they made with the old certificate, so the renewed member never serves again. The store is left with
two members, and the next restart of either stops it for good. With --control the renewed member is restarted before
the old certificate is revoked."""

import subprocess
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL
from rig.site_events import SMALL
from rig.store_members import MEMBERS, Stores


def serves_again(c, member, step):
    times = lambda: len(c.log(member, '"message":"serving"'))
    before = times()
    step()
    served = wait(lambda: times() > before, 30)
    print(member, "serves again" if served else "does not serve: " + c.log(member, '"message"')[-1])
    return served


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.run("vm", "create", "db", *SMALL)
        c.await_members()
        serial = subprocess.check_output(
            ["openssl", "x509", "-noout", "-serial", "-in", c.flag("store-2", "--certs") + "/tls.crt"], text=True
        )
        c.run("certs", "--dir", c.dir + "/certs", "--role", "store", "store-2")
        time.sleep(3)
        if CONTROL:
            assert serves_again(c, "store-2", lambda: c.restart("store-2"))

        def revoke_on(member):
            with open(c.flag(member, "--certs") + "/revoked", "a") as revoked:
                revoked.write(serial)

        all_serve = all(serves_again(c, member, lambda: revoke_on(member)) for member in MEMBERS)
        c.restart("store-0")
        confirmed = c.managed_write("host-0", "db", 1, 111, 30)
        print("after a restart of store-0, a guest's write is", "confirmed" if confirmed else "not confirmed")
        return not (all_serve and confirmed)


finish(main)
