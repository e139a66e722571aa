"""Three hosts have 4 slots and one has 16. The dry run of a rollout with a reserve of 20% says that no host would be blocked, and exits with 0.
The rollout never begins the large host, and says "20% must stay free with another host out, and 71.4% is free now", naming no host.
With --control the reserve is 10%."""

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within


def main():
    with Site("--hosts", 4, "--slots", 4) as site:
        site.set_flag("host-3", "--slots", "16")
        site.restart("host-3")
        assert within(30, lambda: site.json("host", "show", "host-3")["spec"].get("vm_slots", 0) == 16)
        site.run("vm", "create", "web", "--count", 8, *SMALL)
        start = ("rollout", "start", "kernel", "--all", "--reserve", "10%" if CONTROL else "20%")
        if site.say(*start, "--dry-run").returncode != 0:
            return False
        if site.say(*start, "--exec", "true").returncode == 0:
            return False
        return site.json("rollout", "show", "kernel")["waiting_for"].startswith("room")


finish(main)
