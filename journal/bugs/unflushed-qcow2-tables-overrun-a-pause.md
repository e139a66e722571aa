# Unflushed qcow2 tables overran a pause

**How it showed.** A guest had written all over a thin disk without syncing. On slow storage, its pause took seconds. Found by an independent test of real guests.

**Cause.** QEMU keeps changed tables in its own memory until it flushes. Baton flushed only the file ahead of the pause, which neither wrote nor counted them.

**Fix.** QEMU itself now flushes each qcow2 disk throughout an attempt. Its monitor's flush holds up the guest, so the request goes to its NBD server, on a socket
with no name. Twice that time counts in the prediction, since the pause may wait for one such flush before its own. A write-through cache was not chosen: a guest
that had learned to send no flushes could move to a host of 0.2.0, which needs them.

**Test.** The script of this name, whose pause was 33 ms with the fix, and `test_a_pause_keeps_its_budget_though_only_qemus_own_flush_is_slow`.

**Cost.** A guest's requests to a disk can wait behind these flushes. On slow storage, one that keeps allocating needs a longer budget, or is refused.

**What is left.** A disk that had to be opened again after a failed read is flushed only as a file, until its guest moves or restarts.
