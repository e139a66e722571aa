"""After one failed move, its cause stays as the VM's "Now" though it has been mended, and hides that the guest has lost its network.

Trigger: a read-only image is replaced, a migration fails for that, and the right file is put back. Later the guest's bridge is deleted.

What happens: Reports keeps `trouble` until the VM changes hosts, and views.cc shows it in place of the host's warning. So `vm show`
and `vm list` still say that the image is not the one that the guest has open, and never that it has no network.
A destination's words stay likewise, with no host named: "bridge br0 or its tap baton0 is down; bring it up", of a sound guest.

What should: "While the guest has no network, `vm show` says why" (real-guests.md), and "Now" is true now.

With --control no migration is tried.
"""

from rig.cluster import finish
from rig.powered_site import within
from rig.qemu_guests import CONTROL, PATIENT, cluster_with_images
from rig.split_hosts import say
from support.bridges import ip
from support.real_guests import Guest, own_network


def shows():
    with own_network("br0", "192.0.2.1/24"), cluster_with_images("--hosts", 2, "--bridge", "br0") as (cluster, images):
        shown = lambda: cluster.run("vm", "list").stdout
        (images / "base.raw").write_bytes(bytes(2**22))
        Guest(cluster, "web", "--disk", "base.raw,readonly", "--nic", "br0").stat()
        (images / "base.raw").rename(images / "kept.raw")
        (images / "base.raw").write_bytes(bytes(2**22))
        if not CONTROL:
            cluster.run("migrate", "web", *PATIENT, status=1)
            within(5, lambda: "base.raw" in shown())
        (images / "kept.raw").rename(images / "base.raw")
        went = within(30, lambda: "base.raw" not in shown())
        ip("link delete br0")
        said = within(20, lambda: "no network" in cluster.run("vm", "show", "web").stdout)
        say(cluster, "vm", "list")
        print(f"The note went: {went}. `vm show` says that the guest has no network: {said}.")
        return not went or not said


finish(shows)
