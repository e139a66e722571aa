# A drain finished with a VM on its host

After a restore, a host that had not reported was drained at once, although it ran a VM that had moved there since the
backup.

The drain counted only the records and the stored list, and both were empty.

A drain now finishes only once each of its hosts has reported in this generation or been fenced, and lists no running
copy that a record is yet to follow. A paused copy of a VM that is recorded elsewhere no longer makes a drain
incomplete.

The reproduction `drain-finishes-with-a-vm-on-the-host` shows it, and so do
`ADrainFinishesOnlyOnceItsHostHasReportedOrIsFenced` and `ADrainDoesNotCountAPausedCopyOfAVmThatRunsElsewhere`.

Such a drain waits for its host, and says so.
