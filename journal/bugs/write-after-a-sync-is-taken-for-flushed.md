# A write just after a sync is taken for flushed

This is how it stood at 0.3.0. [Making QEMU's syncs for it](../syncing-disks.md) has ended what was open, and its tests pass.

**How it shows.** A guest syncs a raw disk, writes to it again and rests. Its pause then takes a slow flush that was not predicted. Found by an independent test of the core.

**Cause.** Baton samples QEMU's counts of writes and flushes, which do not say which came last.

**The attempt.** Commit 89f74654 timed QEMU's own flush instead, and the script passed. [It was undone](unflushed-qcow2-tables-overrun-a-pause.md).
To take the write for the later one would refuse, on slow storage, every idle guest whose last act was to write and sync.

**Test.** The script of this name, which is expected to fail. It is listed as a race: if a sample falls between the sync and the write, Baton sees their order and refuses the move.
That happened in one full run of the tests, at a load of about 80.
