"""A storage is moved as storage.md says, one host after another. The last host that has the original dies before its turn, and is fenced.
The others, which all have the faithful copy, are then taken for copies for good: no guest boots and no VM is created, whatever is restarted.

It breaks "the steps for moving a storage work as written" (storage.md), and "once faults heal, all work settles" (promises.md).
Only a host that is not taken for a copy may be a witness, and with no witness a host keeps its last verdict. The advice names the dead host.
With --control the last host gets its turn before it dies.
"""

import time

from rig.storages import CONTROL, copy, own_images, restart_agent, say, shown
from rig.cluster import finish, wait
from rig.qemu_guests import cluster_with_images
from support.cluster import SMALL
from support.real_guests import Guest, qemu_img


def main():
    with cluster_with_images() as (cluster, images):
        qemu_img("create", images / "db.raw", "8M")
        own_images(cluster, images)
        guest = Guest(cluster, "db", "--disk", "db.raw")
        assert guest.ask("write 1 11") == "ok"

        cluster.run("vm", "stop", "db", "--force")
        moved = cluster.dir / "larger"
        copy(cluster.dir / "storage", moved)
        for host in ("host-0", "host-1", "host-2") if CONTROL else ("host-0", "host-1"):
            # It is rebooted with its new mount.
            cluster.crash(host)
            cluster.await_state("host", host, "UNREACHABLE")
            restart_agent(cluster, host, moved)
        cluster.crash("host-2")
        cluster.fence("host-2")
        say(cluster, "host", "remove", "host-2")
        cluster.run("vm", "start", "db", "--no-wait")

        boots = lambda seconds: wait(lambda: shown(cluster, "vm", "db")["state"] == "RUNNING", seconds)
        if not boots(10):
            # All that the messages and the manual offer.
            for host in ("host-0", "host-1"):
                restart_agent(cluster, host)
            mark = moved / "images/.mark"
            say(cluster, "storage", "accept", moved, "--mark", max(1, mark.stat().st_size if mark.exists() else 0))
        booted = boots(40)
        time.sleep(1)
        say(cluster, "vm", "list")
        created = say(cluster, "vm", "create", "other", *SMALL, "--timeout", "20s").returncode == 0
        print(f"The guest booted: {bool(booted)}. A VM could be created: {created}")
        return not booted or not created or guest.ask("read 1") != "ok 11"


finish(main)
