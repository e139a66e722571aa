# An undrain let a drain exceed its limit

**How it showed.** A drain with `parallel = 1` began a second migration while an undrained host's was being cancelled. Found by an
independent test of drains.

**Cause.** It counted migrations by its present hosts.

**Fix.** Those from undrained hosts count until they have ended.

**Test.** `AnUndrainedHostsMigrationCountsTowardItsDrainUntilItHasEnded`.
