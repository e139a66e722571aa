# The creation of a cluster was not in the audit trail

**How it showed.** A tester of the clients saw that `CreateCluster` had no entry.

**Cause.** It writes no receipt, since it can take effect only once, and receipts were all that the trail listed.

**Fix.** The cluster's record holds the entry, so it is written by the one call that takes effect. The trail lists it last.
`baton-store --create` makes no call
and has no caller, so it still leaves no entry.

**Test.** The script of this name, and `test_the_audit_trail_ends_with_the_creation_on_a_page_of_any_size`.

**Cost.** This entry never expires.
