"""`vm restart --elsewhere` ends a running VM and cannot start it, if its own host's mount has failed.

Trigger: host-0's mount turns read-only. The VM runs on, but cannot be migrated, so the operator
restarts it elsewhere. host-1 and host-2 are sound and empty.

What happens: the call is accepted and the process is killed. Its end cannot be written to the storage, so the VM is
down for as long as that mount is.

What should: the VM runs again on another host (api.md), or the call is refused or waits, and the VM is left running.

With --control the mount is mended before the restart.
"""

from rig.cluster import finish, wait
from rig.failing_mounts import CONTROL, Mounts


def main():
    with Mounts() as lab:
        lab.give_own_mounts("host-0")
        lab.run("vm", "create", "db", "--on", "host-0", "--memory", "4MiB")
        lab.remount("ro", "host-0")
        if CONTROL:
            lab.remount("rw", "host-0")
        pid = lab.vm_pid("host-0", "db")
        lab.say("vm", "restart", "db", "--elsewhere", "--no-wait")
        wait(lambda: not lab.owns(pid), 20)
        down = not wait(lambda: lab.runners("db"), 45)
        lab.say("vm", "list")
        return down


finish(main)
