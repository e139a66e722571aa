"""A host loses its controller just as a VM arrives, so the VM runs there and the store does not know yet. The host is then
renamed as the runbook says. The copy is never listed as unrecorded, and so cannot be adopted. The VM stays in doubt, its writes
wait, and its note asks for a fence of the old name, whose machine runs it. With --control the agent keeps its name."""

import json
import signal

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Relay, Site, within
from rig.qemu_guests import held
from support.cluster import baton


def runs_on(site, host):
    answer = site.ask_guest(host, "web", "stat", 5) or ""
    return answer.startswith("ok") and json.loads(answer[3:])["state"] == "running"


def main():
    with Site("--hosts", 5) as site, Relay(site.controllers[0]) as path:
        site.set_flag("host-1", "--controllers", path.address)
        site.restart("host-1")
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        with held(site, "web", "host-0", "handover"):
            path.cut()
        assert within(30, lambda: runs_on(site, "host-1")), "the VM has not arrived"

        site.kill("host-1", signal.SIGTERM)
        site.set_flag("host-1", "--controllers", site.controllers[0])
        if not CONTROL:
            baton("certs", "--dir", site.dir / "certs", "--role", "host", "renamed")
            site.set_flag("host-1", "--name", "renamed")
            site.set_flag("host-1", "--certs", str(site.dir / "certs/host-renamed"))
        site.start_only("host-1")

        def has_settled():
            site.run("vm", "adopt", "web", "--on", "renamed", status=None)
            return site.json("vm", "show", "web")["state"] == "RUNNING"

        settled = within(30, has_settled)
        site.say("vm", "list")
        assert runs_on(site, "host-1")
        return not settled


finish(main)
