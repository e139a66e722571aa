"""After a restore, a VM of host-0 is `missing`. The dry runs of a drain and of a rollout exit with 0, the first with "1 of 1 VM would move".
The drain never moves it and never ends, and a rollout's worker waits on it in silence. With --control the VM is recovered first."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL
from rig.maintained_fleet import Maintained, restore
from rig.site_events import SMALL


def main():
    with Maintained("--hosts", "3") as c:
        c.run("vm", "create", "web", "--on", "host-0", *SMALL)
        c.run("cluster", "backup", c.top + "/backup")
        c.run("vm", "delete", "web")
        restore(c, c.top + "/backup", "host-0")
        for host in ("host-1", "host-2"):
            c.await_host(host, "UP")
        assert wait(lambda: c.ask("vm", "show", "web").get("state") == "MISSING", 30)
        if CONTROL:
            c.run("vm", "recover", "web")
            assert wait(lambda: c.serves("web", 0, 0), 30)
        passes = [
            c.say(*words, "--dry-run").returncode == 0
            for words in (("drain", "host-0"), ("rollout", "start", "r", "--all"))
        ]
        return any(passes) and c.conclude("drain", "host-0", "--timeout", "30s").returncode != 0


finish(main)
