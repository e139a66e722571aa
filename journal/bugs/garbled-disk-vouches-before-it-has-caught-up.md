# A disk with a garbled log vouched for others before it had caught up

**How it showed.** A member whose log ended in garbage joined, and stopped when its new log was longer than the old, but lacked entries that
were committed. It then passed for whole. Beside a lost disk and one that lags, the store could start without a confirmed write. A review of
[the fix for garbled logs](garbled-ends-of-all-logs-end-the-store.md) found it by reading, and a test on copies that a real etcd had left then showed it.

**Cause.** Only the better copy's log was looked at.

**Fix.** The file `garbled` keeps the disk counting as garbled until its log has all that was committed when it joined. It is not marked incomplete,
as one with a cut log is: a second power cut would then need an operator, though no disk is lost.

**Test.** `DiskTest.ADiskWhoseLogWasGarbled…`.

**Cost.** A new file on such a disk, which an older version ignores.
