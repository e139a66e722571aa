"""The certificate of the member that leads the store is stolen. As the runbook says, its serial number goes into the file `revoked`
of one member at a time. The first of them gives up its copy's vote and joins anew, but takes no snapshot from the leader, which
it now refuses, and which goes on leading. It never serves again. That takes a store of over 10,000 writes, since a
younger one is copied without a snapshot. With --control the certificate is that of a member which does not lead."""

import subprocess

from rig.cluster import finish, wait
from rig.lost_records import CONTROL
from rig.site_events import SMALL
from rig.store_members import MEMBERS, Stores


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.run("vm", "create", "db", *SMALL)
        c.await_members()
        while (index := (c.status("store-0") or {"index": 0})["index"]) < 11_000:
            c.keep_notes(*range(index, index + 500))
        leader = next(member for member in MEMBERS if c.status(member)["leads"])
        first, other = (member for member in MEMBERS if member != leader)
        stolen = c.flag(other if CONTROL else leader, "--certs") + "/tls.crt"
        serial = subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in", stolen], text=True)

        times_served = lambda: len(c.log(first, '"message":"serving"'))
        before = times_served()
        with open(c.flag(first, "--certs") + "/revoked", "a") as revoked:
            revoked.write(serial)
        serves = wait(lambda: times_served() > before, 75)
        print(*c.log(first, '"message"')[-4:], sep="\n")
        return not serves


finish(main)
