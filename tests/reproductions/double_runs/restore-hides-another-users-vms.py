"""A host's agent runs as root when a backup is taken. It is then moved to an account of its own, and starts the VM
there. The store is restored, and an agent is started as root again, with another --run-dir. The restored record says
that all the host's processes are root's, so that agent takes the VM's locks for a stranger's, and gets in. The VM is
listed as missing, and `vm recover` runs it twice. Only the real user changes here, which is the one that counts.
With --control, the agent stays root."""

import sys

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 1) as c:
        backup, as_root = c.top + "/backup", c.program("host-0")["command"]
        c.run("vm", "create", "db", *SMALL)
        c.run("cluster", "backup", backup)
        c.power_off("host-0")
        c.set_command("host-0", as_root if "--control" in sys.argv else ["setpriv", "--ruid", "65534", *as_root])
        c.start("host-0")
        assert wait(lambda: c.runners("db"), 60)

        c.stop("host-0")
        c.stop("controller-0")
        c.lose_store_and_restore(backup)
        c.set_command("host-0", as_root)
        c.set_flag("host-0", "--run-dir", c.dir + "/host-0/run2")
        c.start("controller-0", "host-0")
        runs_in = lambda folder: '"running"' in c.guest("host-0/" + folder, "db", "stat")
        shown = lambda: c.ask("host", "show", "host-0")
        assert wait(lambda: shown().get("state") == "UP" or shown().get("refused_agent"), 60)
        if shown().get("state") == "UP":
            assert wait(lambda: c.ask("vm", "recover", "db", *c.etag_of("db")) or runs_in("run2"), 30)
            wait(lambda: runs_in("run2"), 10)
        c.say("host", "show", "host-0")
        print("it runs in:", folders := [folder for folder in ("run", "run2") if runs_in(folder)])
        return len(folders) == 2


finish(main)
