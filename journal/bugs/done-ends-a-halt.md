# Repairing a failed host ended a halt

**Found by** an independent test of the command line.

**How it showed.** After `rollout done` for the failed host, a worker took more hosts, with no `resume`.

**Cause.** The halt was worked out from the hosts that were failed at that moment.

**Fix.** A host that is reported done during a halt stays in the count, which the same write stores in the rollout. A stored `HALTED` was the other choice, but a higher `--max-failures` is documented to end this halt, and needs the count. The count names its round, so an older controller's `resume` clears it too.

**Tests.** `RolloutLimitsTest.RepairingTheFailedHostsEndsNoHalt`, and `done-ends-a-halt`.
