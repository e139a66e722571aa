"""A run's number is given out twice, so a true fence that names its run hits a later run, and a VM runs twice.

The store is restored from a backup. Later the site loses power, and an operator notes the run of host-0, which is off, in order
to fence it as the runbook says: "with the run that `baton host show` gave, so that nothing happens if the host has come back
since". But the store is lost again, and the same backup is restored. host-0 is the first to come back, with an empty disk, and
is given the number that the operator noted. The fence is then accepted, although that run is alive. src/control/README.md: after a
restore "a fence of a run that the store has lost cannot hit a new one". With --control, host-0 keeps its disk.
"""

import os
import shutil
import signal
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def lose_power(site):
    for host in ("host-0", "host-1"):
        site.power_off(host)
    site.await_host("host-0", "UNREACHABLE")


def come_back(site, backup):
    site.lose_store_and_restore(backup)
    for host in ("host-0", "host-1"):
        site.start(host)
        site.await_host(host, "UP")
    time.sleep(3)
    for host in ("host-0", "host-1"):
        site.await_host(host, "UP")
    assert wait(lambda: site.run("vm", "recover", "db", check=False).returncode == 0, 20), "db cannot be recovered"
    assert wait(lambda: site.serves("db", 1, 7), 20), "db does not serve"


def main():
    with Site("--hosts", 2) as site:
        site.run("vm", "create", "db", "--on", "host-0", *SMALL)
        assert site.guest("host-0/run", "db", "write 1 7") == "ok"
        backup = site.top + "/backup"
        site.run("cluster", "backup", backup)
        lose_power(site)
        come_back(site, backup)

        lose_power(site)
        off = site.json("host", "show", "host-0")["run"]
        print("host-0 is powered off, on run", off)
        if "--control" not in sys.argv:
            shutil.rmtree(site.dir + "/host-0/data")
        come_back(site, backup)
        print("host-0 is back, on run", site.json("host", "show", "host-0")["run"])

        agent = site.program("host-0")["pid"]
        os.kill(agent, signal.SIGSTOP)
        try:
            fence = site.say("host", "fence", "host-0", "--powered-off", "--run", off)
            twice = wait(lambda: len(site.runners("db")) > 1, 8)
            print("db runs on", site.runners("db"))
        finally:
            os.kill(agent, signal.SIGCONT)
        assert fence.returncode in (0, 4), "the fence had no answer"
        return twice or fence.returncode == 0


finish(main)
