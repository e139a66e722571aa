# QEMU's emulator loses track of a page

**How it showed.** One of 100 moves in `test_pages.py` ended in a checksum mismatch, on a machine at a load of 50. Its reason was not kept, and 1,560 more moves were clean.

**Cause**, read in QEMU's `notdirty_write`. A vCPU marks a page dirty, sees that it is, and then stops watching it, with no lock between the two. If the log is read and cleared just then, later writes to that page go unseen until the
log is next read. Without `--compare-memory` such a write fails the digest, if it comes before the page is sent, and is otherwise lost.

The trace point `memory_notdirty_set_dirty` lies in that window. With a preloaded library that slept for 2 ms in one of 50 of its calls, 7 attempts in 80 moves failed as "written on the source without QEMU's tracking it".
So the race is real. That it caused the first failure is likely, and not proven.

**Fix.** Under emulation, the pages that a scan has named are hashed again after the next scan that names any, or once the guest has stopped, and are sent if they have changed. With the same delay, no attempt failed in 240 moves.

**Test.** `Pages.ThatAnEmulatorStoppedWatching…`.

**The first reading of the log has no such gap**, though it was long listed as one. This was read in QEMU 10.0.2:

- Starting the log queues a flush of each vCPU's TLB, which the vCPU can carry out only with the big lock.
- The migration's thread holds that lock until it has cleared the log, and then waits for each vCPU's queue. So every vCPU forgets all pages after the clearing, and before any page is named.
- A second reading comes only when less than 64 KiB is left to name. The guest's memory is the first block, so what that finds is named in the second scan, and is suspect.
- QEMU puts off stopping the log while the guest is stopped, and would then skip the flush. But an attempt begins only once the guest runs again, and fails at once for a guest that waits for room on its disk.

So hashing all memory twice would gain nothing. `ByPages.TheEmulatorWatchesAPageThatWasBeingWritten…` holds QEMU to this, after an attempt that ended in its pause. Its guest writes to one page only, so no later reading would put a lost page right.

**A gap that this reading found.** QEMU watches pages again only after a reading that finds something new, and Baton took any scan that named a page for such a one. But a scan also names discards, and pages that the scan before had found and not reached.
All of the latter come before its first sync, so now only pages named after that count. `Pages.ThatAnEmulatorStoppedWatchingStaySuspect…` fails if every scan counts. It was never seen in a real move.

**In QEMU's own stream**, which a move to or from 0.3.0 uses, the race was at first left as it is under plain QEMU. Towards 0.3.0 there were three ways:

| Way | |
| --- | --- |
| Have the vCPUs flush their TLBs after each reading | QEMU reads a page for the stream straight after its log, with no point between at which Baton could hold it |
| One thread for all vCPUs | It is there now for [another reason](emulated-vcpu-reaches-the-wrong-device.md), but the race is with the migration's thread |
| Hash what was sent, and add the pages that have changed | Built, as `MissedWrites`. Only a page that was sent twice can have been in the race, so the pause hashes only those. It is predicted at 2 µs a page, which was not measured |

`RealGuest.AWriteThatTheEmulatorMissedIsAdded…` tests that.

**Left open.** A source of 0.3.0 cannot be changed, and its destination never sees its memory.

`--compare-memory` catches the loss there, and the attempt is repeated. `RealGuest.AWriteThatTheEmulatorMissed…` is expected to fail; it makes the unseen write itself. KVM tracks writes in another way.
