# Storage that turns slow within a pause overruns it

**Open.** Found by an independent test of real guests.

**Cause.** A guest may not run on its destination before the source has flushed its disks, the claim is written, and QEMU has read their tables again.

**Why no fix is known.** QEMU flushes and reads under its big lock, and takes no `cont` meanwhile. To kill it on the source loses the guest. After the grant, the source can
resume only by a claim, on the same slow storage.

**Test.** `test_a_pause_keeps_its_budget_though_the_storage_turns_slow_within_it` is expected to fail.
