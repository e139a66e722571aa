# Two revocations during one pause stopped the store

**How it showed.** One member of three was down and one was paused, while the list of the third changed twice. The two sound members
never served again. A tester of the store found it.

**Cause.** etcd kept its identity only if it had served since it started, and [after the first restart](revocation-beside-a-long-pause-stops-the-store.md)
it had had no quorum.

**Fix.** One that has kept its identity keeps it again. Its log is checked against what it had committed at the first restart.

**Test.** The script of this name.
