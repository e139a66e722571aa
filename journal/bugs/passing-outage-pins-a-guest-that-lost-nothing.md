# A passing outage pinned a guest that had lost nothing

This is how it stood at 0.3.0. [Making QEMU's syncs for it](../syncing-disks.md) has ended what was open, and its tests pass.

**How it showed.** A guest had synced its disk 15 s before. In precopy the storage failed for 0.3 s, and only the flush ahead met that. The migration failed, the guest could not move, and its next sync failed.
A guest with its write cache off sends no flush, so it could not move until it rebooted. Found by an independent test of real guests.

**Cause.** A regression of [passing flush errors on](pause-swallows-a-write-error.md). Every writable disk was flushed ahead, and an error counted for any that the guest had ever written on this host.

**Fix.** Only the disks that count in the predicted pause are flushed ahead: those with unsynced writes, or with any in the last 10 s. The samples behind that
[can be wrong](write-after-a-sync-is-taken-for-flushed.md), but no error is lost by it: a flush that is not made takes no report, and QEMU's own flush in the pause is still heeded.
After an error, Baton asks QEMU which disks have their write cache off, and leaves those alone. The node could not have told such a guest anything.

**Cost.** If an idle disk is first written late in an attempt, the pause waits until a flush of it has been timed.

**What remains.** A guest that has written in the last 10 s is treated as before, even if it has synced each write. Its disk must be flushed to predict the pause.
To ignore that flush's error, Baton would have to know that no write followed the last sync or is in flight, and QEMU's counts show neither.

**Tests.** In `tests/qemu/test_flush_errors.py`, those of a disk that was synced long ago and of a write cache that is off. That of a guest that syncs each write is expected to fail.
