# A late estimate of the cluster time gave a host to two workers

**How it showed.** Seed 508 of `baton-simulate --steered-rollouts`: a second worker got a host 80 ms after the first, whose lease was for 12.7 s. Steering had no part in it,
and 0.3.0 has the bug.

**Cause.** A controller that had been cut off heard a new planner's first reading 15 s late, and no second one yet. An estimate of the cluster time may be late by any amount,
which is safe for judging a lease but not for dating one. It dated the lease 15 s in the past, and the planner took it for ended.

**Fix.** A controller takes a lease for ended only once it has also seen the step unchanged for the lease's time, on its own monotonic clock.
No check of a reading's age would do, since a planner can be paused between making a reading and writing it.

**Cost.** A controller that has just started gives away no host whose lease had ended until one more lease time has passed. Others do, and so does `rollout release --force`.

**Test.** `ALeaseLastsItsTimeThoughItsControllerHadALateEstimateOfTheClusterTime`.
