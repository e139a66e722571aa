"""`baton vm delete` waits for a host whose agent is stopped. Meanwhile the store is lost, and a backup from before the command is
restored. The VM is then no longer listed as being deleted, so the command says "Deleted" and exits with 0, and the VM runs on.
With --control the store is not lost."""

from rig.cluster import alive, finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        vm = c.vm_pid("host-0", "db")
        c.backup("before")
        c.stop("host-0")
        delete = c.in_background("vm", "delete", "db", "--timeout", "2m")
        c.await_vm("db", "DELETING")
        if not CONTROL:
            c.restore("before")
        c.start("host-0")
        print("the command:", delete.communicate(timeout=100)[0].strip(), "-> exit", delete.returncode)
        print("the VM is alive:", alive(vm))
        assert delete.returncode in ((0,) if CONTROL else (0, 1))
        return delete.returncode == 0 and alive(vm)


finish(main)
