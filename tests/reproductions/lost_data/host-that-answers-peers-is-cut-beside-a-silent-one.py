"""A host loses its controller and the storage, but its agent still answers other hosts, which docs/fencing.md calls a sign of life.
An empty host in another rack is silent too. A witness reports an answer only on its second dial in a row, and the questions about the
other host move the witnesses on in between. So the sound host's power is cut. With --control no other host is silent."""

import time

from rig.bind_mount import BindMount
from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Relay, Site, within


def main():
    with Site("--hosts", 14, "--racks", 7) as site, Relay(site.controllers[0]) as relay:
        site.add_power_panel("4s")
        mount = BindMount(str(site.dir / "storage"), str(site.dir / "mount"))
        site.set_flag("host-0", "--storage-dir", mount.path)
        site.set_flag("host-0", "--controllers", relay.address)
        site.restart("host-0")
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        for host in ("host-0", "host-3"):
            site.give(host, site.outlet(host))
        if not CONTROL:
            site.hang("host-3")
        time.sleep(6.4)
        mount.remount("ro")
        relay.cut()
        began = time.monotonic()
        cuts = within(75, lambda: site.cuts)
        print(f"cuts after {time.monotonic() - began:.0f} s:", cuts)
        site.say("fencing", "show")
        mount.close()
        return bool(cuts)


finish(main)
