# One undone pause stalled a guest that no throttle could slow

**How it showed.** With `--max-throttle 0` or 20, a guest whose pause takes half its budget failed as `stalled` after one regrowth beside a legacy peer. An independent check of clients' records found it.

**Cause.** After an undone pause, what more rounds could remove counts double. That ended when the throttle was spent, but not when it was forbidden or had failed.

**Fix.** It also ends once the rounds have failed with the whole link and no throttle is left to try.

**Tests.** The script of this name, and `Allowance.AGuestThatNoThrottleCanSlowMovesThoughAnEarlierAttemptLostAPause`.
