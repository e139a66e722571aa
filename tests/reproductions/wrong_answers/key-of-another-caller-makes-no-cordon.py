"""Two operators' scripts each cordon a host, and make their idempotency key from the ticket and the host. A cordon is its caller's,
so these are two requests, but the second is taken for a repeat: it exits with 0, and makes no cordon. When the first operator
lifts theirs, the host takes a VM while the second is at work on it. With --control, the keys differ."""

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("certs", "--dir", c.dir + "/certs", "--role", "operator", "bob")
        bob = "--certs", c.dir + "/certs/operator-bob"
        cordon = "host", "cordon", "host-0", "--reason", "ticket 4711", "--idempotency-key"
        c.say(*cordon, "4711-host-0")
        if c.say(*bob, *cordon, "bobs-key" if CONTROL else "4711-host-0").returncode != 0:
            return False
        c.run(*bob, "host", "safe-to-reboot", "host-0", "--wait", "10s")
        c.say("host", "uncordon", "host-0")
        return c.say("vm", "create", "db", "--on", "host-0", *SMALL).returncode == 0


finish(main)
