"""monitoring.md: all controllers give the same counts of the fleet, and BatonVmsDown pages on the largest. A VM waits for its claim while the
shared storage is away. The storage returns while one controller is paused. That controller then counts the VM as down for good, and says
that it waits for the storage, though it runs and confirms writes. With --control the controller's pause ends before the storage returns."""

import os
import signal
import time
import urllib.request

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within

NAMES = ("controller-0", "controller-1")


def main():
    with Site("--hosts", 3, "--controller-count", 2) as site:

        def metric(controller, name):
            page = (
                urllib.request.urlopen(f"http://{site.flag(controller, '--metrics')}/metrics", timeout=20)
                .read()
                .decode()
            )
            values = [float(line.split()[-1]) for line in page.splitlines() if line.startswith(name)]
            return sum(values) if values else None

        def repair():
            os.rename(site.dir / "away", site.dir / "storage")
            assert within(30, lambda: metric(serving, "baton_vms_down") == 0)

        site.run("vm", "create", "db", "--on", "host-0", *SMALL)
        os.rename(site.dir / "storage", site.dir / "away")
        site.kill("host-0", signal.SIGTERM)
        site.start_only("host-0")
        assert within(40, lambda: all(metric(name, 'baton_vms_down{cause="unclaimed"}') for name in NAMES))
        other, serving = sorted(NAMES, key=lambda name: metric(name, "baton_controller_sessions"))
        with site.paused(other):
            time.sleep(6)
            if not CONTROL:
                repair()
            time.sleep(8)
        assert within(30, lambda: metric(other, "baton_store_healthy") and metric(serving, "baton_controllers ") == 2)
        time.sleep(5)
        if CONTROL:
            repair()
        site.run("vm", "write", "db", 1, 1)
        agrees = within(30, lambda: metric(other, "baton_vms_down") == 0)
        for name in (serving, other):
            print(name, "counts", metric(name, "baton_vms_down"), "down")
            at = ("--controllers", site.flag(name, "--listen"), "--certs", site.operator)
            site.say(*at, "vm", "list", "--down")
            site.say(*at, "drain", "host-0", "--dry-run")
        return not agrees


finish(main)
