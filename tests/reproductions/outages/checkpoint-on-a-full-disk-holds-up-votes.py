"""As in full-disk-has-no-room-for-the-locks, the data disks of two hosts of three can take no new file, and have no `.locks`. Each has the
file of a checkpoint that a power cut left unfinished, so its VM can write that again. It locks the whole folder for as long as that takes,
and the agent cannot sync the store's position. The hosts vote no more, and no VM can move. With --control `.locks` is there.
Needs root, for a mount namespace."""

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
            sh("mount", "-t", "tmpfs", "-o", "size=600m,nr_inodes=50", "small", disk)
            c.undo.append(lambda disk=disk: subprocess.run(["umount", disk]))
            c.start(host)
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        time.sleep(2)
        for host in FULL:
            c.run("vm", "create", "on-" + host, "--on", host, "--memory", "256MiB")
        assert wait(lambda: all(os.path.exists(f"{c.dir}/{h}/data/on-{h}.partial") for h in FULL), 60)
        time.sleep(2)
        for host in FULL:
            disk = f"{c.dir}/{host}/data"
            c.power_off(host)
            time.sleep(0.3)
            if not CONTROL:
                os.remove(disk + "/.locks")  # As the earlier version leaves the disk.
            with contextlib.suppress(OSError):
                for number in itertools.count():
                    open(f"{disk}/filler-{number}", "w").close()
            c.start(host)
        assert wait(lambda: set(c.hosts().values()) == {"UP"}, 20)
        time.sleep(15)
        c.say("migrate", "db", "--to", "host-1", "--deadline", "15s")
        return c.runners("db") != ["host-1"]


in_own_network(main)
