# A host that was renamed in a rollout was said to be blocked by a restore

**How it showed.** The new name was blocked because "a worker from before the restore may have it", though there had been none. The runbook's `host uncordon NEW`
did not return it to service. Found by an independent test of the operator's tools.

**Cause.** The new name inherits the rollout's cordon without its drain, and only a restore used to leave such a cordon.

**Fix.** The reason names the rollout whose worker may have the host, and the command that lifts its cordon. The cordon stays until then, since the
report of the old name does not reach it.

**Test.** The script of this name.
