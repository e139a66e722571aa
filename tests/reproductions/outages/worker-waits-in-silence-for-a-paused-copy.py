"""The store is lost while a VM migrates from host-0, so after the restore host-0 keeps a paused copy as unrecorded. The dry runs of a drain and of a rollout
both pass. The rollout's worker then waits for ever and says nothing, and the rollout has no "Waiting for". With --control that copy is ended first."""

import time

from rig.cluster import finish, wait
from rig.everyday import CONTROL
from rig.maintained_fleet import Maintained, restore
from rig.site_events import SMALL


def main():
    with Maintained("--hosts", "3") as c:
        c.run("vm", "create", "web", "--on", "host-0", *SMALL, "--devices", "1", "--load", "4s")
        c.run("cluster", "backup", c.top + "/backup")
        c.run("migrate", "web", "--to", "host-1", "--no-wait")
        time.sleep(2)
        c.stop("store-0")
        assert wait(lambda: c.runners("web") == ["host-1"], 20)
        restore(c, c.top + "/backup", "host-0")
        assert wait(lambda: c.serves("web", 0, 0), 30)
        c.await_host("host-2", "UP")
        assert c.ask("cluster", "show")["unrecorded_vms"] == 1
        if CONTROL:
            c.run("vm", "end", "web", "--on", "host-0")
        c.say("drain", "host-0", "--dry-run")
        start = ("rollout", "start", "kernel", "--all")
        dry_run = c.say(*start, "--dry-run").returncode
        worker = c.in_background(*start, "--exec", "true", "--lease-time", "5s")
        if wait(lambda: worker.poll() is not None, 50):
            return dry_run == 0 and worker.returncode != 0
        print("the worker still waits, and has said:\n" + worker.said())
        c.say("rollout", "show", "kernel")
        return dry_run == 0 or not c.json("rollout", "show", "kernel")["waiting_for"]


finish(main)
