# A pause swallowed a write error

This is how it stood at 0.3.0. [Making QEMU's syncs for it](../syncing-disks.md) has ended what was open, and its tests pass.

**How it showed.** Storage acknowledges a write from its cache, fails to write it back, and says so once, to the next sync. If that was QEMU's flush in a migration's pause, the move completed.
The guest's own sync then succeeded, though the block was gone. Found by an independent test of real guests, with a mock file system.

**Cause.** In QEMU 10.0's source, `qmp_stop` drops the result of its flush, and `handle_aiocb_flush` remembers a failure only without `O_DIRECT`. So the migration's next flush succeeded.
Baton's flush ahead dropped its result too, which loses the error on storage that reports it once for the file, and not once for each descriptor as Linux does.

**Fix.** The trace event `vm_stop_flush_all` has the result of QEMU's flush, and a QEMU that cannot print it is refused. After that or a flush ahead has failed, `FlushErrors` puts a `blkdebug` node
on the disk, which fails flushes until the guest has had one fail. The migration fails. A stopped guest is not resumed before the node is in place, and its disks are not handed over while a flush ahead
of unsynced writes is under way. If QEMU refuses the node, the guest ends as in a crash. The destination has nothing to flush, since it gets only disks that were flushed.

**Cost.**

- A flush that fails with nothing lost fails a sync all the same, [unless the disk is idle and synced or has no write cache](passing-outage-pins-a-guest-that-lost-nothing.md), and a guest's file system may then turn read-only. After a pause, that holds for every disk that the guest has written on this host.
- The guest cannot move until it has synced each of those disks, or has been stopped and started.
- [The guest stands still](flush-error-freezes-a-running-guest.md) while the node is put in place or taken away, until the storage has answered its requests in flight.
- A pause [waits for a flush ahead](pause-waits-for-a-flush-aheads-close.md) that is under way, with its open and close.
- A pause that is undone while QEMU still stops the guest takes one more round trip to the monitor.

**What remains.** If a flush ahead takes the only report, a sync that the running guest makes at the same moment, or in the few milliseconds before the node is in place, can succeed. Its next one fails.
Only giving up the flush ahead would close that. With its write cache off a guest sends no flush, so it never hears of a lost write that was in flight then, or that it left unsynced as it turned the cache off.
A guest keeps the old behaviour until it has moved to a new `baton-qemu`, or been started again.

**Tests.** The script of this name, and `tests/qemu/test_flush_errors.py`.
