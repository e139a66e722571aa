# A joiner removed a sound member whose old certificate was revoked

**How it showed.** One member of five was down, and another's old certificate was being revoked on one member at a time. A third
restarted, removed the renewed one from Raft, and cost the store its quorum. A review of
[the fix that caused it](replaced-member-forgets-revocations.md) found it.

**Cause.** The joiner took over another's list, and at once judged by it the certificate that an old connection had shown.

**Fix.** What a member takes over goes only into its etcd's list. It removes members by its own file alone, as before.

**Test.** The script of this name.
