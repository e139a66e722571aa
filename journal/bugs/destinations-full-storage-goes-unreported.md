# Full storage under a destination was reported as a wait for the store

**How it showed.** A real guest's migration ran to its deadline, and said that it was "waiting for the store or its turn". Found by an independent test of real guests.

**Cause.** A destination gives no turn to pause until it has timed a write to the storage. It gave up only if reads failed, and threw a write's error away.

**Fix.** Once those writes have failed for 5 s, it ends the attempt with the error, as for a failed mount. The migration is tried again.

**Test.** `test_a_migration_says_that_its_destination_cannot_write_to_the_storage`.
