# An upgrade reported a migration as lost, and it went on

**How it showed.** A controller was upgraded from 0e7fac4 during a migration. That ended as `OUTCOME_LOST`, and moved its VM ten
seconds later. Every drain was paused. A tester of the operator's tools found it.

**Cause.** Records of that version name no generation, and 0 was taken for an earlier one.

**Fix.** Such a record is of the present generation if it was written after that began.

**Test.** `UpgradeTest.*`. The tester's script, with the real programs of 0e7fac4, passes too.
