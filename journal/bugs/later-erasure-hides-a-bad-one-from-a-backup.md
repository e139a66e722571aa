# A later erasure hid a bad one from a backup

**How it showed.** db-2 and then db-3 were deleted, and one bit turned the first erasure into one of db-3. A backup exited with
0, and had db-2's record again. A review of [the earlier fix](backup-copies-a-bad-erasure.md) found it.

**Cause.** Only each key's last erasure was checked.

**Fix.** A write that follows an erasure of its key must say that the key was created since.

**Test.** The script of this name.
