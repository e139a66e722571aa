# A migration failed for a limit that had been lifted

**How it showed.** After `vm set --clear max-guest-loss`, or `migration set --override-budget`, a queued migration still failed on the VM's old
limit. Found by an independent test of migrations' settings.

**Cause.** The VM's limits were written over the migration's own.

**Fix.** The record keeps the migration's own limits while a policy tightens them, and each review starts from those.

**Test.** The script of this name, and `AMigrationGetsItsOwnLimitsBackOnceItsVmsAreClearedOrOverridden`.
