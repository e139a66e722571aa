# A write just after a sync was taken for flushed

**How it showed.** A guest synced a raw disk, wrote to it again and rested. Its pause then took a slow flush that had not been predicted. Found by an independent test of the core.

**Cause.** Baton sampled QEMU's counts of writes and flushes, which do not say which came last.

**Fix.** It no longer guesses. [QEMU flushes ahead](unflushed-qcow2-tables-overrun-a-pause.md) every writable disk, raw ones too, and that time always counts. It is nil for a disk that needs no flush.
The pause then still waited behind Baton's own flush of the file, which did not count. That is now made only while it counts, for a disk that was written lately.

**Test.** The script of this name.

**Cost.** A second thread during an attempt. A raw disk that is written all the time now counts for two flushes.
