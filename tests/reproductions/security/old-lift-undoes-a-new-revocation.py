"""After a backup, a certificate is revoked, and that is lifted while one host is away. After a restore that host brings the revocation
back. The key is then stolen, so an operator revokes it anew, and most hosts hear. That revocation keeps the old one's time, which the
old lift names. So after a second restore, a host that has been away since the lift lets the thief in. With --control the first
revocation was never lifted."""

import re
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet

HOSTS = "host-0", "host-1", "host-2"


def restore(c):
    """With a new controller, so that only hosts have kept any list."""
    c.lose_controller("controller-0")
    c.lose_store_and_restore(c.top + "/backup")
    c.start("controller-0")


def main():
    with Fleet("--hosts", 3) as c:
        c.run("certs", "--dir", c.dir + "/certs", "--role", "operator", "thief")
        may_call = (
            lambda: c.run("host", "list", "--certs", c.dir + "/certs/operator-thief", check=False).returncode == 0
        )
        c.backup("backup")
        c.run("revoke", "operator:thief")
        assert wait(lambda: all(b"operator:thief" in c.kept_by(host) for host in HOSTS), 30)
        c.stop("host-2")
        if not CONTROL:
            c.run("revocation", "lift", "operator:thief")
            assert wait(lambda: all(b"-operator:thief" in c.kept_by(host) for host in HOSTS[:2]), 30)
        for host in HOSTS[:2]:
            c.stop(host)
        restore(c)
        c.start("host-2")
        assert wait(lambda: c.ask("revocation", "list"), 30), "the revocation did not come back"

        c.run("revoke", "operator:thief", "--reason", "stolen")
        c.start("host-0")
        c.await_host("host-0", "UP")
        assert wait(lambda: re.search(b"[^-]operator:thief", c.kept_by("host-0")), 30)
        c.say("revocation", "list")
        assert not may_call()

        restore(c)
        c.start("host-1")
        for host in HOSTS:
            c.await_host(host, "UP")
        wait(lambda: not c.ask("revocation", "list") and may_call(), 5)
        time.sleep(2)
        c.say("revocation", "list")
        return may_call()


finish(main)
