# A pause swallows a write error (open)

**How it shows.** Storage acknowledges a write from its cache, fails to write it back, and says so once, to the next sync. If that is QEMU's flush in a migration's pause, the move completes.
The guest's own sync then succeeds, though the block is gone. Found by an independent test of real guests, with a mock file system.

**Cause.** `Machine::stop` ignores the error, and counts on QEMU to fail the migration. But QEMU flushes again, and that succeeds.

**No fix was built.** To fail the migration would not help, since the error is spent and the guest still would not hear of it. To end the guest is sound, as a crash may lose unsynced writes,
but any passing fault of the storage in a pause would then cost a guest its memory. What is left to try: call the move off, and put a node under the disk that fails the guest's next flush.

**Test.** The script of this name, which is expected to fail.
