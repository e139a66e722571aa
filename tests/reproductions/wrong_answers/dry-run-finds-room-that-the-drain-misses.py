"""`baton drain --dry-run` "says whether the VMs fit". Five VMs need the devices a, b and c, and the other hosts have just
enough slots. The dry run finds the one way to place them, and exits with 0. For some orders of the VMs, the drain gives away a slot that another VM
needs, and ends INCOMPLETE with `no_capacity`. With --control, host-4 has one more slot."""

import itertools

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

HOSTS = ("host-1", "a,c,d", 1), ("host-2", "c,d", 1), ("host-3", "a,b", 1), ("host-4", "b", 3 if CONTROL else 2)


def main():
    with Fleet("--hosts", 5, "--models", "a,b,c") as c:
        for host, models, slots in HOSTS:
            c.set_flag(host, "--models", models)
            c.set_flag(host, "--slots", str(slots))
            c.restart_agent(host)
            c.await_host(host, "UP")
        names = [f"vm-{number}" for number in range(5)]
        for models in sorted(set(itertools.permutations("abbbc"))):
            for name, model in zip(names, models):
                c.run("vm", "create", name, "--on", "host-0", *SMALL, "--devices", 1, "--model", model)
            if c.say("drain", "host-0", "--dry-run").returncode != c.say("drain", "host-0").returncode:
                return True
            c.run("host", "undrain", "host-0")
            c.run("vm", "delete", *names)
        return False


finish(main)
