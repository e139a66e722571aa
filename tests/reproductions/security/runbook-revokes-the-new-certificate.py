"""The certificate of a member of the store is stolen. The runbook says first to give that member a new one, and then to
revoke the serial number that `openssl x509` prints for tls.crt. But issuing a certificate overwrites that file, so this
revokes the new one: the member stays out, and the thief still has the whole store. The steps are taken in the order in
which docs/runbook-access.md names them. With --control the number is read first."""

import shutil
import subprocess
import time
from pathlib import Path

import rig
from rig.cluster import finish, wait
from rig.lost_records import CONTROL
from rig.store_members import MEMBERS, Stores

RUNBOOK = Path(rig.__path__[0]).resolve().parents[2] / "docs/runbook-access.md"


def main():
    steps = RUNBOOK.read_text().split("## A stolen certificate")[1].split("\n## ")[0]
    reads_first = CONTROL or steps.index("openssl x509") < steps.index("a new one")
    with Stores("--hosts", 1, "--store-members", 3) as c:
        times = lambda member: len(c.log(member, '"message":"serving"'))
        assert wait(lambda: all(map(times, MEMBERS)), 40)
        stolen = shutil.copytree(c.flag("store-2", "--certs"), c.top + "/stolen")
        command = ["openssl", "x509", "-noout", "-serial", "-in", c.flag("store-2", "--certs") + "/tls.crt"]
        serial = subprocess.check_output(command) if reads_first else None
        c.run("certs", "--dir", c.dir + "/certs", "--role", "store", "store-2")
        time.sleep(3)
        serial = serial or subprocess.check_output(command)

        for member in MEMBERS:
            before = times(member)
            with open(c.flag(member, "--certs") + "/revoked", "ab") as revoked:
                revoked.write(serial)
            print(member, "serves again" if wait(lambda: times(member) > before, 30) else "stays out")
        flags = ("--store", ",".join(c.addresses()), "--store-certs", stolen, "--timeout", "5s")
        return c.say("cluster", "backup", c.top + "/loot", *flags).returncode == 0


finish(main)
