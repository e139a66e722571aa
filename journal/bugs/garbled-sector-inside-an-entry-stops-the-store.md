# A garbled sector inside the last entry stopped the store

**How it showed.** A power cut garbled one sector inside the last entry of two logs of three, and the rest of the entry was
written. The store waited for `--accept-data-loss`, though nothing confirmed was lost. The script writes the torn entry itself.
A tester of the fixes to the store found it.

**Cause.** On one disk that looks just like a confirmed entry that has gone bad, so the log counted as cut.

**Fix.** It counts as [garbled](garbled-ends-of-all-logs-end-the-store.md) if the bad record is the last, and fills at least one sector. So it vouches only if
every disk is there, no log is cut and no database is ahead of its log.

**What is left.** If a whole record follows the garbage on most disks, the store still waits: the bad one may have been confirmed long before.

**Test.** The script of this name, and `ReplayTest.ALastRecordThatIsBad…`.

**Cost.** As for other garbled logs: if such a last entry was confirmed, and goes bad on every disk that has it before any database does, nothing shows that.
