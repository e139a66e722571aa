"""A host has two VMs whose weekly windows open in two and in four days. One is a real guest that is stopped. A rollout is started.

It should pass over that host until the running VM may move, and maintain the others. Instead it takes the stopped guest's window for
open, and begins the host, which then holds the rollout's only place for days. With --control the guest is not stopped.
"""

import time

from rig.cluster import finish
from rig.powered_site import within
from rig.qemu_guests import CONTROL, cluster_with_images
from support.cluster import SMALL


def window_in(days):
    return "--window", time.strftime("%a %H:%M", time.gmtime(time.time() + days * 86400)), "--window-length", "1h"


def shows():
    with cluster_with_images("--hosts", "3", "--racks", "1") as (cluster, images):
        (images / "blank.raw").write_bytes(bytes(1 << 20))
        cluster.run("vm", "create", "old", "--on", "host-0", "--disk", "blank.raw", "--memory", "16MiB", *window_in(2))
        cluster.run("vm", "create", "web", "--on", "host-0", *SMALL, *window_in(4))
        # The fuller host comes second.
        cluster.run("vm", "create", "free", "--on", "host-1", "--memory", "32MiB")
        if not CONTROL:
            cluster.run("vm", "stop", "old", "--force")
        cluster.run("rollout", "start", "kernel", "host-0", "host-1")
        went_on = within(30, lambda: cluster.host_of("free") != "host-1")
        print(cluster.run("rollout", "hosts", "kernel").stdout, cluster.run("rollout", "show", "kernel").stdout)
        return not went_on


finish(shows)
