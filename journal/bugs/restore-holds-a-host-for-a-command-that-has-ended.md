# After a restore, a host was held for a command that had ended

**How it showed.** The store was restored while a host was rebooting under a worker that was not root. The host then waited for an operator,
though its command had ended. Found by an independent test of the fix for `command-of-another-user-outlives-its-worker`.

**Cause.** The restored store lacked the lease, so it refused the watchdog's word. The host later brought the lease back, marked as still at work.

**Fix.** Until the host has reported after a restore, the watchdog is told to ask again.

**Test.** `test_the_end_of_work_is_not_refused_while_its_host_may_bring_the_lease_back`.
