# A rollout rebooted a host that had left its selection

**How it showed.** A label was removed from a host that had been blocked for a moment, and it was emptied and rebooted. A cancelled rollout
also counted pending hosts that it did not list. Found by an independent test of rollouts.

**Cause.** Any host with a stored step was a member, and once the rollout was over no other was.

**Fix.** Until a worker has had it, a host belongs to a rollout only while it matches. Beginning or taking it is conditional on its record.
A cancelled rollout keeps the hosts that it had selected by its end.

**Test.** The script of this name, and `AHostThatStopsMatchingLeavesUnlessAWorkerHasHadIt` and `ACancelledOneListsTheHostsThatItNeverGotTo`.
