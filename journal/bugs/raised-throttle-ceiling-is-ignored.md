# A higher ceiling for the throttle was accepted and ignored

**How it showed.** A guest outwrote its link at `--max-throttle 20`. The operator raised that to 99 while the migration ran. The guest was never throttled again, and the migration
failed as `stalled`, with the advice to allow more throttling. Found by an independent test of the core.

**Cause.** An attempt remembered that throttling had failed, but not under which limits. A larger pause budget, which the throttled rounds would have fitted, was ignored in the same way.
So was a higher ceiling once the throttle had been of no use against a storm of regrowth.

**Fix.** The attempt forgets that verdict when the ceiling rises, and the rounds also when the budget does. The guest's allowance still bounds all its throttling.

**Tests.** The script of this name, `Throttle.IsTriedAgainOnAWriter…` in the simulator, and `CalmingTest.AThrottleThatWasOfNoUse…`.
