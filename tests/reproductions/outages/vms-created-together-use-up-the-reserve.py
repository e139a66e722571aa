"""Three hosts have 12 slots, and `baton fencing set --reserve 34` keeps 5 of them free for restarts, which is more than
one host's share. With 4 VMs there, `baton vm create --count 8` gets more than 3, so the reserve is spent. When a host
dies and is fenced, some of its VMs stay down for lack of room. Every VM after the seventh should be refused.
With --control the VMs are created one after another."""

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site


def main():
    with Site("--hosts", 3, "--slots", 4) as site:
        site.run("fencing", "set", "--reserve", 34)
        for number in range(12 if CONTROL else 4):
            site.run("vm", "create", f"db-{number}", *SMALL, status=None)
        if not CONTROL:
            site.say("vm", "create", "web", "--count", 8, *SMALL)
        accepted = len(site.listing())
        assert accepted >= 7, "too few were accepted"
        for name in site.listing():
            site.await_state("vm", name, "RUNNING")
        print(f"{accepted} VMs were accepted, where the reserve allows 7")
        site.power_off("host-0")
        run = site.json("host", "show", "host-0")["run"]
        site.say("host", "fence", "host-0", "--powered-off", "--run", run, "--wait", "5s", "--timeout", "1m")
        return accepted > 7


finish(main)
