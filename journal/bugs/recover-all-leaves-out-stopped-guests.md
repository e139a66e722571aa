# `vm recover --all` left out stopped guests

**How it showed.** A new test of recovery found that a guest which was stopped at the backup stayed `missing`. An independent test of the clients had found
that `vm list --state stopped` was empty.

**Cause.** A list by state goes through an index of the VMs that may not be running. A stopped guest is not down, so it was not in that.

**Fix.** The index has every VM that should not run.

**Test.** `list-of-stopped-vms-is-empty`, and `test_a_recovery_boots_the_guest_that_died_and_not_those_that_were_stopped`.
