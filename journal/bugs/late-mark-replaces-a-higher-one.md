# A late mark replaced a higher one (partly open)

**How it showed.** A host's mount failed with a journal's mark unwritten. The VM moved on, and confirmed more writes. Once the mount was mended, the old
mark replaced the new. Until the next write, a rollback to between the two would have gone unseen. Found by reading the code, and shown in a unit test only.

**Cause.** Hosts share one file for each journal, and a write that had failed was repeated without a look at it.

**Fix.** After a failure, a host reads each mark before it writes it, until it has caught up.

**Open.** A write that hangs and lands later, or waits behind one that does, still lowers the mark. Keeping the length as the file's size would end that, but the file would
grow with every input, and could not on a full storage.

**Tests.** `LateMark.ThatIsTriedAgain…`; and `LateMark.ThatWasAlreadyOnItsWay…`, which is expected to fail.
