"""A controller's `store-client` certificate is stolen, and is revoked on every member of the store as the runbook says.
Later one member's machine is replaced, again as the runbook says: the new one gets the old one's name, address and flags,
an empty disk and a certificate. Nothing gives it the list of revoked certificates, so the thief reads and writes the
whole store through it. With --control only the member's disk is replaced."""

import shutil
import subprocess

from rig.cluster import finish, wait
from rig.lost_records import CONTROL
from rig.site_events import SMALL
from rig.store_members import MEMBERS, Stores


def until_it_serves(c, member, step):
    times = lambda: len(c.log(member, '"message":"serving"'))
    before = times()
    step()
    assert wait(lambda: times() > before, 40), f"{member} does not serve"


def thief_gets_in(c, stolen):
    flags = ("--store", ",".join(c.addresses()), "--store-certs", stolen, "--timeout", "5s")
    return c.say("cluster", "backup", c.top + "/loot", *flags).returncode == 0


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.run("vm", "create", "db", *SMALL)
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 40)
        stolen = shutil.copytree(c.flag("controller-0", "--store-certs"), c.top + "/stolen")
        serial = subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in", stolen + "/tls.crt"])
        c.run("certs", "--dir", c.dir + "/certs", "--role", "store-client", "controller-0")

        def revoke_on(member):
            with open(c.flag(member, "--certs") + "/revoked", "ab") as revoked:
                revoked.write(serial)

        for member in MEMBERS:
            until_it_serves(c, member, lambda: revoke_on(member))
        assert not thief_gets_in(c, stolen), "the revocation has no effect"

        c.cut_power("store-2")
        shutil.rmtree(c.data("store-2"))
        if not CONTROL:
            shutil.rmtree(c.flag("store-2", "--certs"))
            c.run("certs", "--dir", c.dir + "/certs", "--role", "store", "store-2")
        until_it_serves(c, "store-2", lambda: c.start("store-2"))
        return thief_gets_in(c, stolen)


finish(main)
