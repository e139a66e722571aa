"""An agent is restarted after the backup, and a VM with a policy is created later. The store is restored, and the VM adopted. The agent
saw the policy and nobody touches it, but it starts again by itself, since the store has no record of its run. The VM loses its policy.
With --control the agent's restart comes before the backup."""

from rig.cluster import finish
from rig.powered_site import CONTROL, Site
from support.cluster import SMALL, eventually
from support.store import restore, stop


def main():
    with Site("--hosts", 2) as site:
        if not CONTROL:
            site.run("cluster", "backup", site.dir / "backup")
        stop(site, "host-0")
        site.start_only("host-0")
        site.run("vm", "create", "other", "--on", "host-0", *SMALL)
        if CONTROL:
            site.run("cluster", "backup", site.dir / "backup")
        site.run("vm", "create", "db", "--on", "host-0", "--group", "db", "--pause-budget", "50ms", *SMALL)
        policy = site.await_state("vm", "db", "RUNNING")["policy"]
        restore(site, site.dir / "backup")
        eventually(lambda: site.run("vm", "adopt", "db", "--on", "host-0", status=None).returncode == 0, "the adoption")
        return site.await_state("vm", "db", "RUNNING").get("policy") != policy


finish(main)
