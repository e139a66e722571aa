# A write in flight hides its own loss

**Found by** reading, when [the relay](../syncing-disks.md) was built. It had no test.

**How it showed.** With a raw disk's cache off, the storage took a write, lost it, and told a flush ahead. If the write's call returned over 50 ms later, its own sync succeeded, and the guest was told that it was saved.

**Cause.** inotify hears of a write only as it returns, so the relay waited 50 ms before it took a failed sync for one with nothing to lose.

**Fix.** The shim counts the writes in flight on each descriptor, in a page that it shares with `baton-qemu`. A sync that fails while there is one is a loss. Without the shim every failed sync is.

**Test.** `test_a_write_that_is_in_flight_as_a_flush_fails…`.
