# A retry waited ten seconds for the cluster's clock

**How it showed.** An attempt was withdrawn, and the controllers went down. After they were back, the migration stood still for
10 s with no fault. Seed 540022907 of the simulator found it.

**Cause.** The planner had set the time of the retry, but had not stored its clock for 10 s. The next one went on from the
stored reading.

**Fix.** A retry that is further off than any wait between attempts is made at once.

**Test.** `Rig.ARetryDoesNotWaitForAClusterTimeThatHasGoneBack`.
