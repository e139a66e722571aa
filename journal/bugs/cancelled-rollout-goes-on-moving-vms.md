# A cancelled rollout went on moving VMs

**How it showed.** A host was reported failed while it was emptying, and the rollout was cancelled. Its drain emptied the host all the same.
Found by an independent test of rollouts.

**Cause.** The reconciler looked only at hosts in the window, and the report left the drain running.

**Fix.** The report cancels the drain in the same write. The reconciler cancels one that an earlier version has left.

**Test.** The script of this name, and `AHostThatFailsWhileEmptyingEndsItsDrainAndKeepsItsCordon`.
