"""The store is lost with no backup, so the cluster is created anew and its VM adopted. Nobody touches the agent, but it starts again by
itself, since the store has no record of its run. The VM loses its group and its pause budget.
With --control there is a backup from before the VM's creation."""

from rig.cluster import finish
from rig.powered_site import CONTROL, Site
from support.cluster import SMALL, eventually
from support.store import lose_store, restore


def main():
    with Site("--hosts", 2) as site:
        site.run("cluster", "backup", site.dir / "backup")
        site.run("vm", "create", "db", "--on", "host-0", "--group", "db", "--pause-budget", "50ms", *SMALL)
        policy = site.await_state("vm", "db", "RUNNING")["policy"]
        if CONTROL:
            restore(site, site.dir / "backup")
        else:
            lose_store(site)
            site.run("cluster", "create", site.flag("controller-0", "--cluster-id"), "--timeout", "2m")
        eventually(lambda: site.run("vm", "adopt", "db", "--on", "host-0", status=None).returncode == 0, "the adoption")
        return site.await_state("vm", "db", "RUNNING").get("policy") != policy


finish(main)
