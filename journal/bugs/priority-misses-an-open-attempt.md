# A new priority missed an open attempt

**How it showed.** `vm set --priority` changed only what a running migration showed. An emergency drain starved a move from its own host
that was already under way. Found by an independent test of rollouts.

**Cause.** An attempt's priority was set when it was opened, from its own migration alone, and its source read it once.

**Fix.** A migration is as urgent as whatever waits for it. The planner renews that at each review, and the source sorts its attempts again
when a record changes.

**Test.** `ANewPriorityOrAnEmergencyDrainReachesAnOpenAttempt`, and `AMoveThatBecomesUrgentPassesThemToo` in the simulator.
