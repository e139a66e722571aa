"""`baton drain --dry-run` "only says whether the VMs fit". One VM needs device a, and one device b. host-1 has both and one free slot,
host-2 has a and a free slot, and host-3 has b but is full. The dry run gives host-1's slot to the first VM, says that the second has no
room, and exits with 1. The drain itself then moves both. With --control, host-3 has a free slot."""

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 4, "--slots", 2, "--models", "a,b") as c:
        for host, models in ("host-1", "a,b"), ("host-2", "a,c"), ("host-3", "b"):
            c.set_flag(host, "--models", models)
            c.restart_agent(host)
            c.await_host(host, "UP")
            c.run("vm", "create", "on-" + host, "--on", host, *SMALL)
        if not CONTROL:
            c.run("vm", "create", "filler", "--on", "host-3", *SMALL)
        for model in "ab":
            c.run("vm", "create", "needs-" + model, "--on", "host-0", *SMALL, "--devices", 1, "--model", model)
        return c.say("drain", "host-0", "--dry-run").returncode + c.say("drain", "host-0").returncode


finish(main)
