# A stopped guest stayed on the old name of a renamed host

**How it showed.** It had no process to adopt, and the runbook forbids a fence while the old name has VMs. Found by an independent reading of the runbook.

**Cause.** Its migration waited for the source to answer, though a source has no part in moving a stopped guest.

**Fix.** `baton migrate` moves a stopped guest off a host that is away, and the runbook says so.

**Test.** `test_a_host_with_a_running_guest_and_a_stopped_one_is_renamed_without_a_fence`.
