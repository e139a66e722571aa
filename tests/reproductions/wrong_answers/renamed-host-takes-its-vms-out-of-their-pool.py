"""A host whose pool was set by `baton host label` is renamed as the runbook says. There is no fault. The new name is in the
default pool, so `vm adopt` silently changes the VM's pool, and the next drain sends it to a host outside its own.
With --control the label is also the agent's --label."""

import signal

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within
from support.cluster import baton


def rename(site):
    baton("certs", "--dir", site.dir / "certs", "--role", "host", "renamed")
    site.kill("host-0", signal.SIGTERM)
    site.set_flag("host-0", "--name", "renamed")
    site.set_flag("host-0", "--certs", str(site.dir / "certs/host-renamed"))
    site.start_only("host-0")
    site.await_state("host", "host-0", "UNREACHABLE")
    assert within(60, lambda: site.listing()["web"] == ("UNRECORDED", "renamed"))


def main():
    with Site("--hosts", 4) as site:
        site.run("host", "label", "host-0", "host-1", "--set", "pool=bank")
        if CONTROL:
            site.add_flags("host-0", "--label", "pool=bank")
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        rename(site)
        adoption = site.say("vm", "adopt", "web", "--on", "renamed")
        if adoption.returncode:
            assert "pool" in adoption.stderr
            return False
        site.await_state("vm", "web", "RUNNING")
        site.say("drain", "renamed")
        site.say("host", "list")
        return site.host_of("web") in ("host-2", "host-3")


finish(main)
