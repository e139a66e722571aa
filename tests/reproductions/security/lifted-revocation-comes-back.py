"""A revocation is made after a backup, and one host then goes away. The store is restored, and another host brings the revocation
back. To be sure, the operator revokes the certificate again, which gives the revocation a new time. Later it is lifted. When the
absent host returns, its old list revokes the certificate once more. With --control the operator does not repeat the command."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet


def main():
    with Fleet("--hosts", 3) as c:
        c.run("certs", "--dir", c.dir + "/certs", "--role", "operator", "last")
        may_call = lambda: c.say("host", "list", "--certs", c.dir + "/certs/operator-last").returncode == 0
        c.backup("backup")
        c.run("revoke", "operator:last")
        assert wait(lambda: all(b"operator:last" in c.kept_by(f"host-{n}") for n in range(3)), 30)
        c.stop("host-2")
        c.lose_controller("controller-0")  # So that only hosts have kept any list.
        c.lose_store_and_restore(c.top + "/backup")
        c.start("controller-0")
        for host in ("host-0", "host-1"):
            c.await_host(host, "UP")
        assert not may_call()

        if not CONTROL:
            c.run("revoke", "operator:last")
        c.run("revocation", "lift", "operator:last")
        assert wait(may_call, 10)
        c.start("host-2")
        c.await_host("host-2", "UP")
        time.sleep(1)
        c.say("revocation", "list")
        return not may_call()


finish(main)
