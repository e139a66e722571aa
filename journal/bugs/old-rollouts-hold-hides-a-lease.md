# An old rollout's cordon hid a host's lease from a restore

**Found by** an independent test of restores.

**How it showed.** A host had failed in a rollout that was cancelled, and kept that cordon. A worker of the next rollout took it. After a restore, a second worker was given the host.

**Cause.** A host keeps one hold on its disk, and was sent that of the first rollout by name.

**Fix.** It is sent that of the rollout which may be at work on it; or else a cordon that an earlier restore brought back; or else the latest rollout's.

**Tests.** `old-rollouts-hold-hides-a-lease`.
