# A rollout took limits that its own start refuses

**Found by** an independent test of the manual.

**How it showed.** After `rollout set --max-hosts 1` under a `--max-per-rack` of 2, repeating the start with those limits failed. A reserve of 99% was taken too.

**Cause.** Two checks were made only at a start.

**Fix.** A change passes the same two, in a zone as well. The reserve counts the room that the hosts which are out will bring back, or a wide rollout would be refused a reserve that it can keep.

**Tests.** `RolloutLimitsTest.AChangeIsRefusedWhereAStartWouldBe`, and `rollout-takes-limits-that-it-then-refuses`.
