"""A guest is stopped at the backup, and is then started and runs. Its QEMU dies, and its restart fails while its kernel is missing.
The store is restored and the kernel put back. `vm recover` should boot it, since it was started after the backup and never stopped.
But only the newest claim is looked at, whose process never ran, so it is left off. With --control no start fails."""

import os
import signal
from pathlib import Path

from rig.cluster import finish
from rig.powered_site import CONTROL, Site
from rig.qemu_guests import images
from support.real_guests import Guest
from support.store import restore


def main():
    with images() as folder, Site("--hosts", 1, "--images", folder) as site:
        guest, kernel = Guest(site, "db"), Path(folder, "kernel")
        site.run("vm", "stop", "db", "--force")
        site.run("cluster", "backup", site.dir / "backup")
        site.run("vm", "start", "db")
        guest.stat()
        away = kernel.rename(kernel.with_name("away"))
        if not CONTROL:
            os.kill(guest.qemu_pids()[0], signal.SIGKILL)
            site.await_state("vm", "db", "FAILED")
        site.crash("host-0")
        away.rename(kernel)
        restore(site, site.dir / "backup")
        site.start_only("host-0")
        site.await_state("vm", "db", "MISSING")
        site.say("vm", "recover", "db", "--timeout", "1m")
        return site.await_state("vm", "db", "RUNNING", "STOPPED")["state"] == "STOPPED"


finish(main)
