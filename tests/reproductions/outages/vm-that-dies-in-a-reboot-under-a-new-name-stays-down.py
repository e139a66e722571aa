"""A host reboots, and comes back under a new name. Its VM died in the reboot, and an operator recovers it as the runbook says.
It waits for a fence of the name that it last ran under. With --control the host is renamed without a reboot."""

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within
from support.cluster import baton
from support.machines import describe_machine


def main():
    with Site("--hosts", 3) as site:
        machine = {"root": site.dir / "machine", "uuid": "one", "mac": "02:00:00:00:00:07"}
        site.crash("host-0")
        site.fence("host-0")
        site.start("host-0", "--machine-root", str(describe_machine(boot="first", **machine)))
        site.await_state("host", "host-0", "UP")
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)

        site.crash("host-0")
        describe_machine(boot="first" if CONTROL else "second", **machine)
        baton("certs", "--dir", site.dir / "certs", "--role", "host", "renamed")
        site.set_flag("host-0", "--name", "renamed")
        site.set_flag("host-0", "--certs", str(site.dir / "certs/host-renamed"))
        site.set_flag("host-0", "--machine-root", str(machine["root"]))
        site.start_only("host-0")
        site.await_state("host", "host-0", "UNREACHABLE")
        site.say("vm", "recover", "web")
        assert site.json("vm", "show", "web")["host"] == "renamed"
        runs = within(20, lambda: site.json("vm", "show", "web")["state"] == "RUNNING")
        site.say("vm", "list")
        return not runs


finish(main)
