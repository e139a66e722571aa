"""One host of three is down while a stolen certificate is revoked. The store is restored from before that. The host that never heard
of it reports first, which ends the wait for hosts, and the thief gets in two seconds before the two that know. With --control,
all three have heard."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet


def main():
    with Fleet("--hosts", 3) as c:
        c.run("certs", "--dir", c.dir + "/certs", "--role", "operator", "thief")
        c.backup("backup")
        if not CONTROL:
            c.stop("host-2")
        c.run("revoke", "operator:thief")
        know = ("host-0", "host-1", "host-2") if CONTROL else ("host-0", "host-1")
        assert wait(lambda: all(b"operator:thief" in c.kept_by(host) for host in know), 30)
        c.stop("host-2")
        c.lose_controller("controller-0")
        c.lose_store_and_restore(c.top + "/backup")
        with c.frozen(c.program("host-0")["pid"]), c.frozen(c.program("host-1")["pid"]):
            c.start("controller-0", "host-2")
            assert wait(lambda: c.ask("host", "show", "host-0"), 60)
            thief = c.in_background("revoke", "viewer:victim", "--certs", c.dir + "/certs/operator-thief")
            time.sleep(2)
        print(thief.communicate(timeout=100)[0])
        return thief.returncode == 0


finish(main)
