# An attempt with little time left landed on a cordoned host

**How it showed.** A VM arrived on a host that had been cordoned long before, perhaps for failing memory. Found by an independent check of the promises.

**Cause.** The planner withdrew such an attempt only if there was time for another, since a withdrawal had once made two migrations miss their deadline.

**Fix.** It is always withdrawn, and the estimate is deleted. Only a VM that has paused still lands. The cost: such a migration may now fail, with the VM safe on its source. It then names the cordon, and a drain starts another.

**Test.** `MigrationTest.AnAttemptToACordonedHostIsGivenUpThoughThereIsNoTimeForAnother`, which replaces a test of the old rule, and the one after it.
