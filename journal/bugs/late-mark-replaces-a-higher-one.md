# A late mark replaced a higher one

**How it showed.** A host's mount failed with a journal's mark unwritten. The VM moved on, and confirmed more writes. Once the mount was mended, the old
mark replaced the new. Until the next write, a rollback to between the two would have gone unseen. Found by reading the code, and shown in a unit test only.

**Cause.** Hosts share one file for each journal, and a write that had failed was repeated without a look at it.

**Fix.** At first a host read each mark again after a failure, which missed a write that hung and landed later. The mark is now [the file's size](../marking-before-confirming.md).

**Tests.** `LateMark.ThatIsTriedAgain…` and `LateMark.ThatWasAlreadyOnItsWay…`.
