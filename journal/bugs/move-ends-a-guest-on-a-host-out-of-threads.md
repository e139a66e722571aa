# A move ends a guest on a host that is out of threads

**Found by** an independent test of migrations.

**How it showed.** Under a limit on tasks, a migration rebooted a healthy guest.

**Causes.** `baton-qemu` started a thread as it prepared the pause, and only a failure at an attempt's start was caught. QEMU aborts whenever it cannot start a thread, as it must for `migrate`.

**Fix.** A system error in any of an attempt's commands ends only that attempt, and a flush ahead that gets no socket counts as failed. An attempt first tries whether the host has threads to spare.
They can still run out afterwards, so once the guest has run, the shim has QEMU wait for a thread. That also covers the threads for its disks' requests. The guest may stand still meanwhile.

**Test.** `move-ends-a-guest-on-a-host-out-of-threads`.
