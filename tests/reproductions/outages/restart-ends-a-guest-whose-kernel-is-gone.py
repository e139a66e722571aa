"""A real guest runs, and its kernel's file is renamed, as when old images are tidied away. The manual says that it runs on.
`vm restart` (or with --elsewhere, `vm restart --elsewhere`) is then accepted, ends the guest, and no host can start it again.
It should be refused, and the guest left running. With --control the file keeps its name."""

import sys
from pathlib import Path

from rig.cluster import finish
from rig.powered_site import CONTROL, Site, within
from rig.qemu_guests import images
from support.real_guests import Guest


def main():
    with images() as folder, Site("--hosts", 2, "--images", folder) as site:
        guest = Guest(site, "db")
        epoch = int(site.await_state("vm", "db", "RUNNING")["epoch"])
        if not CONTROL:
            Path(folder, "kernel").rename(Path(folder, "kernel.old"))
        flags = ["--elsewhere"] if "--elsewhere" in sys.argv else []
        if site.say("vm", "restart", "db", "--no-wait", *flags).returncode != 0:
            assert not CONTROL and guest.shown()["state"] == "RUNNING"
            return False

        def runs_again():
            shown = guest.shown()
            return shown["state"] == "RUNNING" and int(shown["epoch"]) > epoch

        runs = within(60 if CONTROL else 20, runs_again)
        shown = site.say("vm", "show", "db").stdout
        assert runs or (not CONTROL and "kernel" in shown)
        return not runs


finish(main)
