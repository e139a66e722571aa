# A log that was only half padded stayed so

**How it showed.** A founder was stopped while it [padded its log](accepted-loss-of-a-log-lasts-one-start.md) after an accepted loss, and added no more
at its next start. Joiners would then replay the log, lack the writes that only the database has, and stay out. A review of that fix found it by reading,
and a test whose write is cut short then showed the short log.

**Cause.** The sign that padding was due, a database that is ahead of its log, went with the first entry that was added.

**Fix.** The copy has a file `unpadded` until all of the padding is on disk.

**Test.** `DiskTest.PaddingThatWasCutShortIsDoneAgain`.
