# A raised reserve refused a rollout's own command

**How it showed.** After `baton fencing set --reserve`, the same command was refused as having other limits. Found by an independent test of
rollouts.

**Cause.** The larger of the two reserves was stored and compared. So a new reserve for restarts did not bind a running rollout either.

**Fix.** The record keeps the reserve that was asked for, and the larger is taken at each use.

**Test.** The script of this name, and `ItFollowsTheReserveForRestartsAndItsCommandStillCarriesOn`.
