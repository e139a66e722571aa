"""A certificate is revoked. `revocation lift` is given, and waits on a link that is down. The operator learns that the certificate
was stolen after all, and revokes it again, which is confirmed. That changes no record, so when the link returns the waiting
lift is taken, and the certificate works. With --control, another lift has gone through before the second revocation."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire


def main():
    with Fleet("--hosts", 2) as c:
        c.run("certs", "--dir", c.dir + "/certs", "--role", "operator", "alice")
        c.run("revoke", "operator:alice", "--reason", "mislaid")

        link = Wire(c.state()["controllers"][0])
        link.cut()
        waiting = c.in_background(*c.via(link.address), "revocation", "lift", "operator:alice", "--timeout", "60s")
        time.sleep(2)
        if CONTROL:
            c.run("revocation", "lift", "operator:alice")
        assert c.say("revoke", "operator:alice", "--reason", "stolen").returncode == 0
        link.heal()
        print("the waiting command:", waiting.communicate(timeout=90)[0].strip(), "-> exit", waiting.returncode)

        change = "--certs", c.dir + "/certs/operator-alice", "host", "cordon", "host-0", "--reason", "a thief's"
        works = wait(lambda: c.run(*change, "--timeout", "1s", check=False).returncode == 0, 5)
        print("the certificate changes the cluster:", works)
        return works


finish(main)
