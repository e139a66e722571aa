# A rollout's command of another user outlived its worker

**How it showed.** A worker died while its command ran under `sudo`. The lease ended, another worker returned the host to service, and the
first command could then reboot it under guests. Found by an independent test of rollouts.

**Cause.** The end of a lease was taken as proof that the work had ended. That holds only if the watchdog may kill all of it.

**Fix.** A worker that lacks `CAP_KILL`, and whose children may gain privileges, stores `WORK_MAY_OUTLAST_LEASE` before its command starts.
The host then stays held until the last watchdog stores `WORK_HAS_ENDED`, or an operator vouches for that with `--force`. A watchdog that
went on renewing the lease would fail in a partition, and so would one that stored the mark only on seeing such a process.

**Test.** `WorkThatMayOutlastItsLeaseHoldsItsHostUntilItHasEnded`, and
`test_a_dead_workers_host_is_held_until_its_command_of_another_user_has_ended`.

**Cost.** Two more calls for each host of such a worker. If its machine dies, its hosts wait for an operator. Controllers of earlier
versions ignore the mark.
