# A pause that could never fit was blamed on a legacy peer

**How it showed.** With an allowance below the pause budget, such a migration failed as `legacy_regrowth`, and said that the guest had lost all that it may. It had lost nothing.
An independent check of clients' records found it.

**Cause.** The planner kept the earlier reason whenever less than a pause budget was left of the allowance.

**Fix.** It keeps it only if an earlier attempt undid a pause, and the last one ended for what undone pauses had cost.

**Tests.** The script of this name, and `MigrationTest.ALegacyPeerIsBlamedForAPauseOnlyIfItsTriesSpentTheAllowance`.
