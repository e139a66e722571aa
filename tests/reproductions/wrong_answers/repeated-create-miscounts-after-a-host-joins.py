"""`baton vm create web --count 4 --on host` makes its four VMs. A host joins, and the command is repeated with its key,
as one that got no answer advises. It deals the VMs over the hosts afresh, so one request differs. It then says "created
3 of 4 VMs", and exits with 1. With --control, no host joins."""

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        create = ("vm", "create", "web", "--count", 4, "--on", "host", *SMALL, "--idempotency-key", "first")
        c.run(*create)
        if not CONTROL:
            c.add_host("host-3")
        repeat = c.say(*create)
        assert len(c.json("vm", "list")) == 4
        return repeat.returncode != 0


finish(main)
