"""Labels may be written `a = 1`, one a line, as in TOML or an env file. Quotes around a value are kept, unlike in a file of power devices. So a host that is
given `pool = "batch"` is in another pool than those given `pool=batch`, and their VMs cannot move to it. With --control there are no quotes."""

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site


def main():
    with Site("--hosts", 2) as site:
        site.run("host", "label", "host-0", "--set", "pool=batch")
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        if (
            site.say("host", "label", "host-1", "--set", "pool = batch" if CONTROL else 'pool = "batch"').returncode
            == 2
        ):
            return False
        return site.say("drain", "host-0").returncode != 0


finish(main)
