"""The store reaches its quota, where it still answers reads (runbook-store.md). A host then loses its power, and a VM's process on
another host dies. For as long as the store is full, `host list` has the dead host as up, `vm list` has both dead VMs as running with no
note, and `cluster show` says "ready", with no VM down and no advice. With --control the quota is not reached."""

import os
import signal
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "create", "web", "--on", "host-1", *SMALL)
        # The long history stands for data that cannot be given back.
        c.set_flag("store-0", "--history", "1h")
        c.set_flag("store-0", "--quota", "1GiB" if CONTROL else "128KiB")
        c.restart("store-0")
        is_full = lambda: c.log("controller-0", "the store has reached its quota")
        for value in range(100 if CONTROL else 5000):
            if c.guest("host-0/run", "db", f"write 1 {value}", 1) != "ok" and is_full():
                break
        assert CONTROL or is_full()

        c.power_off("host-0")
        os.kill(c.vm_pid("host-1", "web"), signal.SIGKILL)
        time.sleep(1)
        wrong = lambda: [vm for vm in ("db", "web") if c.vm_state(vm) == "RUNNING" and not c.runners(vm)]
        wait(lambda: not wrong(), 20)
        for command in (("host", "list"), ("vm", "list"), ("cluster", "show")):
            c.say(*command)
        print("listed as running, with no process:", found := wrong())
        return bool(found)


finish(main)
