"""A host joins after the backup, and a VM moves there. The store is restored, so it has no record of that host. The
host's run directory is gone, and its agent starts again. It is let in without a question and reports no VMs, so the VM
is listed as missing, and `vm recover` runs it twice. A host that the store knows is refused in that case. With
--control, the run directory stays."""

import os

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        shown = lambda: c.ask("host", "show", "host-2")
        runs_in = lambda folder: '"running"' in c.guest(folder, "db", "stat")
        c.run("vm", "create", "db", *SMALL, "--on", "host-0")
        c.backup("monday")
        c.add_machine("host-2", "host-0")
        c.run("certs", "--dir", c.dir + "/certs", "--role", "host", "host-2")
        c.set_flag("host-2", "--name", "host-2")
        c.set_flag("host-2", "--certs", c.dir + "/certs/host-host-2")
        c.start("host-2")
        c.await_host("host-2", "UP")
        c.run("migrate", "db", "--to", "host-2")
        c.run("vm", "write", "db", 7, 42)

        c.stop("host-2")
        run_dir, moved = c.dir + "/host-2/run", c.dir + "/host-2/old"
        if not CONTROL:
            os.rename(run_dir, moved)
        c.restore("monday")
        c.start("host-2")
        assert wait(lambda: shown().get("state") == "UP" or shown().get("refused_agent"), 60)
        print("refusal:", shown().get("refused_agent"))
        if not CONTROL:
            assert wait(lambda: c.hosts()["host-0"] == c.hosts()["host-1"] == "UP", 30)
            c.say("vm", "recover", "db")
            twice = wait(lambda: runs_in("host-0/run"), 5) and runs_in("host-2/old")
            c.stop("host-2")
            os.rename(run_dir, c.dir + "/host-2/new")
            os.rename(moved, run_dir)
            if twice:
                print("db runs on host-0 and on host-2")
                return True
            c.start("host-2")
        c.await_vm("db", "RUNNING")
        assert c.runners("db") == ["host-2"] and "42" in c.guest("host-2/run", "db", "read 7")
        return False


finish(main)
