# A worker waited in silence for an unreachable host, and nobody could end a lost lease

**How it showed.** With its window full of unreachable hosts, `--exec` printed nothing and never exited. A lease whose token was lost held
its host for an hour. Found by a review of the known limits.

**Cause.** The worker took any host that was out for progress. Every report needed the lease.

**Fix.** A rollout counts the hosts that are out and stuck. The worker says what it waits for, and gives up if no other host is out. `baton
rollout release` ends a lease, and `--force` stands in for a lost one.

**Test.** `test_a_worker_says_that_a_host_is_away_and_gives_up`, `ItSaysThatAHostWhichWentAwayWhileEmptyingIsStuck` and
`AnOperatorEndsALostLeaseAndItsHostStaysOutOfService`.
