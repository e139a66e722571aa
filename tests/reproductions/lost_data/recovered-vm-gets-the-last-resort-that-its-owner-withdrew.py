"""A backup has a VM with `--when-stuck restart`. Its owner withdraws that, and its agent hears of it and never restarts. The
store is lost, and the VM's process dies meanwhile. After the restore and `vm recover`, a drain shuts the VM down. That breaks
a promise (policies.md: "a VM gets a last resort only if both the backup and its host's last view of the policy allow it").
With --control its process lives on, and the drain leaves it blocked."""

import os
import signal
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 3) as c:
        c.run(
            "vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--stop", "800ms", "--when-stuck", "restart"
        )
        c.run("cluster", "backup", c.top + "/backup")
        c.run("vm", "set", "db", "--when-stuck", "wait")
        time.sleep(2)
        c.stop("store-0")
        if "--control" not in sys.argv:
            os.kill(c.vm_pid("host-0", "db"), signal.SIGKILL)
        c.lose_store_and_restore(c.top + "/backup")
        state = lambda: c.ask("vm", "show", "db").get("state")
        assert wait(lambda: state() in ("RUNNING", "MISSING"), 40)
        if state() == "MISSING":
            assert wait(lambda: c.run("vm", "recover", "db", check=False).returncode == 0, 30)
        assert wait(lambda: state() == "RUNNING", 30)
        print("its policy is now", (vm := c.json("vm", "show", "db")).get("policy"))
        done = c.run("drain", vm["host"], check=False)
        print(*done.stdout.splitlines()[-4:], sep="\n")
        return any(m["method"] == "METHOD_RESTART" for m in c.json("migration", "list"))


finish(main)
