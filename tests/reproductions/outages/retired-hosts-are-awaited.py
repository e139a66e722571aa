"""A fleet shrinks as the runbook's "Retiring a host" says: two hosts of three are drained, switched off and removed. They
are no longer listed, but they stay voters for good. Later a controller restarts, and the last host reboots. Its VM never
resumes, and waits for the hosts that were removed. With --control only one host is retired."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def retire(c, *hosts):
    c.run("drain", *hosts)
    for host in hosts:
        c.stop(host)
    for host in hosts:
        c.await_host(host, "UNREACHABLE")
        if "baton host fence" in c.say("host", "remove", host).stderr:
            c.run("host", "fence", host, "--powered-off", *c.run_of(host))
            c.run("host", "remove", host)
    time.sleep(3)


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        assert c.guest("host-0/run", "db", "write 1 111") == "ok"
        retire(c, "host-2") if CONTROL else retire(c, "host-1", "host-2")
        assert set(c.hosts().values()) == {"UP"}

        c.restart("controller-0")
        time.sleep(5)
        c.power_off("host-0")
        c.start("host-0")
        resumed = wait(lambda: c.serves("db", 1, 111), 30)
        c.say("host", "list")
        c.say("vm", "show", "db")
        return not resumed


finish(main)
