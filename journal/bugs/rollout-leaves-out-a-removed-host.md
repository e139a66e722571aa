# A rollout left out a removed host that it was given by name

**How it showed.** A dry run that named a sound host and a removed one succeeded, and said nothing of the second. So did the rollout. After a rename, that
machine would have missed its maintenance. An independent test of 0.2.0 saw it once.

**Cause.** Removed hosts were dropped from the selection, however they had been selected.

**Fix.** Both refuse a removed host that is named, with `NOT_FOUND`. Racks, labels and `--all` still leave such hosts out, and the repeat of a start still returns its rollout.

**Test.** `RolloutTest.ARemovedHostIsRefusedByNameAndLeftOutOfItsRack`.
