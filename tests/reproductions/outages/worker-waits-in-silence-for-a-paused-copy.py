"""The store is lost while a VM migrates from host-0, so after the restore host-0 keeps a paused copy as unrecorded. The dry runs of a drain and of a rollout
both pass. The rollout's worker then waits for ever and says nothing, and the rollout has no "Waiting for". With --control that copy is ended first."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.maintained_fleet import restore
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", "3") as c:
        c.allow_holding("host-1")
        c.run("vm", "create", "web", "--on", "host-0", *SMALL)
        c.run("cluster", "backup", c.top + "/backup")
        with c.handover_held("web", "host-1"):
            c.stop("store-0")
        assert wait(lambda: c.runners("web") == ["host-1"], 20)
        restore(c, c.top + "/backup", "host-0")
        assert wait(lambda: c.serves("web", 0, 0), 30)
        c.await_host("host-2", "UP")
        assert wait(lambda: c.ask("cluster", "show").get("unrecorded_vms") == 1, 30)
        if CONTROL:
            c.run("vm", "end", "web", "--on", "host-0")
        start = ("rollout", "start", "kernel", "host-0")
        dry_run = c.say(*start, "--dry-run").returncode
        worker = c.in_background(*start, "--exec", "true", "--lease-time", "5s")
        has_exited = wait(lambda: worker.poll() is not None, 90)
        worker.kill()
        print("the worker has said:\n" + (said := worker.stdout.read()))
        if worker.poll() == 0:
            return dry_run != 0
        return dry_run == 0 or not has_exited or "baton vm end web --on host-0" not in said


finish(main)
