# A migration began beside one that had failed

**How it showed.** `Real.TheProcessTellsTheNextAgentWhatItsGuestHasLostInTheMigration` failed once in a full run. It begins four attempts in a row, and QEMU refused the last with "duplicate yank instance".

**Cause.** An attempt's end often breaks QEMU's stream before its cancel arrives, so QEMU's migration ends as `failed`. It reports `cancelled` from its cleanup, but `failed` from the migration's own thread, before
that has ended. Baton took both for the end, and began the next. QEMU then reset the state under the old thread, which logged "Unknown ending state". The attempt was lost, and worse was possible.

**Fix.** After `failed`, the attempt is over only once `query-yank` no longer lists the migration. QEMU removes it from that list as the last step of its cleanup.

**Test.** Only that one, by chance. It did not fail again in 240 runs without the fix, four at a time on two cores, so the fix rests on QEMU's messages and has not been seen to end a failure.
