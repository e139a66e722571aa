"""A host is renamed as the runbook says, while one of its VMs is in precopy. There is no fault. `baton vm adopt` is refused
since the migration "has yet to settle", and that waits for the old name for a third of its deadline, here 20 minutes.
The guest's writes wait as long. After a restart of the agent under the same name, they are confirmed within seconds.
With --control the VM is not migrating."""

import signal

from rig.cluster import finish
from rig.powered_site import CONTROL, Site, within
from support.cluster import SLOW, baton


def main():
    with Site("--hosts", 4) as site:
        if CONTROL:
            site.run("vm", "create", "web", "--on", "host-0", *SLOW)
        else:
            site.start_slow_migration("web")
        baton("certs", "--dir", site.dir / "certs", "--role", "host", "renamed")
        site.kill("host-0", signal.SIGTERM)
        site.set_flag("host-0", "--name", "renamed")
        site.set_flag("host-0", "--certs", str(site.dir / "certs/host-renamed"))
        site.start_only("host-0")
        site.await_state("host", "host-0", "UNREACHABLE")
        assert within(60, lambda: site.listing()["web"] == ("UNRECORDED", "renamed"))

        adopt = ("vm", "adopt", "web", "--on", "renamed")
        if within(30, lambda: site.run(*adopt, status=None).returncode == 0):
            return site.ask_guest("host-0", "web", "write 1 1") != "ok"
        site.say(*adopt)
        site.say("migration", "list")
        return True


finish(main)
