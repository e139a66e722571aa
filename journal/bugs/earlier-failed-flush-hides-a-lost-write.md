# An earlier failed flush hides a lost write

**Found by** an independent test of migrations.

**How it showed.** Two flushes failed, and the guest heard that. The storage then lost a write and told a sync of QEMU's own. The guest's next `fsync` returned 0.

**Cause.** Any rise in QEMU's count of failed flushes since the last poll was taken for the guest's hearing of the loss. The second flush had failed before the loss, and had not been polled yet.

**Fix.** Each loss has a number, and the counts are first taken after it was found. Only a rise from there clears it, and only that loss. The 20 ms in which counts were left to settle are gone.

The sync that finds a loss is often the guest's own. If it were answered at once, its failure would be in the first counts, and the guest would hear twice. So the relay holds it until they are taken.
QEMU's monitor may be waiting for that very sync, so it is let go at once if the guest does not run, and otherwise after a second. Then the guest may hear twice, but never less than once.

**Test.** `earlier-failed-flush-hides-a-lost-write`.
