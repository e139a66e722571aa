"""A VM moved to a host that joined after the backup, and that host dies with the store. After the restore the VM's note gives the
command that fences it. With the documented --wait, that exits with 3 and fences nothing. With --control there is no --wait."""

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within
from support.store import restore


def main():
    with Site() as site:
        site.run("vm", "create", "web", "--on", "host-0", *SMALL)
        site.run("cluster", "backup", site.dir / "backup")
        site.add_host("late")
        site.run("migrate", "web", "--to", "late", "--pause-budget", "10s")
        run = site.json("host", "show", "late")["run"]
        site.crash("late")
        restore(site, site.dir / "backup")
        assert within(60, lambda: site.run("vm", "recover", "web", status=None).returncode == 0)
        assert within(60, lambda: f"fence late --run {run}" in site.json("vm", "show", "web")["waiting_for"])
        fence = site.say("host", "fence", "late", "--run", run, "--powered-off", *(() if CONTROL else ("--wait", "1m")))
        return fence.returncode != 0


finish(main)
