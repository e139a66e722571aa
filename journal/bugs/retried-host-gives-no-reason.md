# A dead host that awaited a retry gave no reason

**Found by** the simulator, once other fixes had changed what its seeds do.

**How it showed.** A host was reported failed with no reason, was queued for another try, and died. The rollout waited for it, and its line said nothing.

**Cause.** A failed host showed only the reason in its report.

**Fix.** If there is none, one that awaits a retry says what it waits for.

**Tests.** `Simulator.RolloutsKeepLimitsThatChangeAndTryFailedHostsAgainWithinThem`, seed 1.
