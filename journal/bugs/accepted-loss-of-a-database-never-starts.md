# A store of one without its database file did not start once the loss was accepted

**How it showed.** The file was gone and the log was whole, but the founder started over for ever. A review of
[the fix that caused it](accepted-loss-of-a-log-takes-no-write.md) found it.

**Cause.** The founder failed as it tried to lower the index in a file that it could not read.

**Fix.** It leaves such a file to etcd, which builds a missing one again unless it has taken a snapshot.

**Test.** The script of this name.
