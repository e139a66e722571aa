# A flush error freezes a running guest

This is how it stood at 0.3.0. [Making QEMU's syncs for it](../syncing-disks.md) has ended what was open, and its tests pass.

**How it shows.** In precopy, a disk's storage begins to fail each request after 8 s, as a soft NFS mount does. The guest has reads in flight. When the flush ahead fails, the whole guest stands still for 7 s,
and no pause is counted. If the storage fails once and then hangs, that has no bound. Found by an independent test of real guests.

**Cause.** A regression of [passing flush errors on](pause-swallows-a-write-error.md). To put the failing node on a disk, or take it away, QEMU's main thread waits for the disk's requests in flight.

**Why it is open.** A disk that is idle and synced is [no longer flushed ahead](passing-outage-pins-a-guest-that-lost-nothing.md), which spares its guest. For the others, no change was made:

- To wait with the node until the disk is quiet, or the storage answers again, lets a sync succeed meanwhile though writes were lost.
- To stop the guest first waits for the same requests.
- A node that is there from the launch, and is switched on without a change to the graph, might do. It would be in the path of every request of every guest, and has not been tried.

The fix that caused this stays, since lost data is worse than a guest that stands still while its disk is away.

**Test.** The script of this name, which is expected to fail. Its guest has an unsynced write. One that has synced, but wrote in the last 10 s, freezes too.
