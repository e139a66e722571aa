"""The data disks of two hosts of three can take no new file. They can still vote, since the files of the store's position keep their
blocks. But they were last used by a version that kept no `.locks`, which the agent now must create before any write. So they vote no
more, and no VM can move. With --control that file is there. Needs root, for a mount namespace."""

import contextlib
import itertools
import os
import subprocess
import time

from rig.cluster import wait
from rig.data_path import in_own_network, sh
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

FULL = ("host-1", "host-2")


def main():
    with Fleet("--hosts", 3) as c:
        for host in FULL:
            disk = f"{c.dir}/{host}/data"
            c.stop(host)
            sh("mount", "-t", "tmpfs", "-o", "size=1m,nr_inodes=50", "small", disk)
            c.undo.append(lambda disk=disk: subprocess.run(["umount", disk]))
            c.start(host)
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        assert c.guest("host-0/run", "db", "write 1 111") == "ok"
        assert wait(lambda: all(os.path.exists(f"{c.dir}/{h}/data/.store-position.synced.draft") for h in FULL), 10)
        time.sleep(2)
        for host in FULL:
            disk = f"{c.dir}/{host}/data"
            c.stop(host)
            if not CONTROL and os.path.exists(disk + "/.locks"):
                os.remove(disk + "/.locks")  # As the earlier version leaves the disk.
            with contextlib.suppress(OSError):
                for number in itertools.count():
                    open(f"{disk}/filler-{number}", "w").close()
            c.start(host)
        time.sleep(3)
        assert wait(lambda: set(c.hosts().values()) == {"UP"}, 20)
        c.say("migrate", "db", "--to", "host-1", "--deadline", "10s")
        synced = lambda host: open(f"{c.dir}/{host}/data/.store-position.synced", "rb").read()
        before = {host: synced(host) for host in FULL}
        return c.runners("db") != ["host-1"] or not wait(lambda: all(synced(h) != before[h] for h in FULL), 30)


in_own_network(main)
