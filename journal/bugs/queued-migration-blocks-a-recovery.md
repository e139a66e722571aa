# A queued migration kept a missing VM from its earlier journal

**How it showed.** After a restore, a migration of a missing VM stayed queued. `vm recover --earlier-journal` said to wait for
it, and it waited for the recovery. Seed 461011710 of the simulator found it.

**Cause.** The call refused whenever the VM had a migration, even one that had done nothing.

**Fix.** A queued migration no longer stands in the way. It goes on once the VM runs.

**Test.** `RestoreTest.AQueuedMigrationDoesNotKeepAMissingVmFromAnEarlierJournal`.
