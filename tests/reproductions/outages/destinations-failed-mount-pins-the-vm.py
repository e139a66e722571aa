"""The mount of a migration's destination turns read-only in precopy, and stays so. That host drops its copy, which never ran.
The operator cancels the migration, and drains the source, whose mount is sound, as is that of a third host with room. But the
cancelled migration keeps the VM until the first destination can write again: `baton migrate` is refused, and the drain, which
its dry run passes, makes no progress. A destination that is dead pins no VM, and neither should this one.
With --control the mount stays writable."""

import time

from rig.failing_mounts import CONTROL, Mounts
from rig.cluster import finish, wait
from rig.migration_probe import outcome


def main():
    with Mounts("--hosts", 3) as c:
        c.give_own_mounts("host-1")
        vm = c.create("db", "host-0", "memory_mib = 4\n[[vms.devices]]\nload_ms = 5000")
        name = c.begin(vm, "--to", "host-1", "--deadline", "15s")
        assert wait(lambda: c.stat("host-0", vm).get("tracking"), 10)
        if not CONTROL:
            c.remount("ro", "host-1")
        c.run("migration", "cancel", name, "--no-wait")
        time.sleep(2)
        assert c.runners(vm) == ["host-0"]
        c.run("host", "cordon", "host-1", "--reason", "its mount is to be checked")
        c.say("drain", "host-0", "--dry-run")
        c.run("drain", "host-0", "--no-wait")
        moved = wait(lambda: c.runners(vm) == ["host-2"], 40)
        print("the cancelled migration:", outcome(c.migration(name)))
        c.say("drain", "list")
        if not moved:
            c.say("migrate", vm, "--to", "host-2", "--no-wait")
        return not moved


finish(main)
