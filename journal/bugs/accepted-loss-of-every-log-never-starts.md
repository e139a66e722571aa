# An accepted loss did not start a store whose logs had all gone bad

**How it showed.** With no sound disk left, `--accept-data-loss` had no effect except in a store of one. A review of
[the fix that caused it](store-of-one-cuts-its-log.md) found it. By reading, it also found that members which defragment together are all
uncompared for a moment, so that a power cut and one damaged disk would leave none that counts as sound.

**Cause.** No damaged member could found the store, whatever was wrong with it.

**Fix.** If no disk is sound, an accepted loss lets the best of those found whose database has no known fault: one whose log is cut, or one
that was never compared. A database that fails its checks still takes a backup, since the others would refuse its copy.

**What is left.** The power cut during a defragmentation needs that word from an operator, though nothing is lost. It was not run.

**Test.** The script of this name, and `MemberRules.WithNoSoundDiskAnAcceptedLoss…`.

**Cost.** Reports have a new field.
