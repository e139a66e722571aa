# QEMU's emulator loses track of a page

**How it showed.** One of 100 moves in `test_pages.py` ended in a checksum mismatch, on a machine at a load of 50. Its reason was not kept, and 1,560 more moves were clean.

**Cause**, read in QEMU's `notdirty_write`. A vCPU marks a page dirty, sees that it is, and then stops watching it, with no lock between the two. If the log is read and cleared just then, later writes to that page go unseen until the
log is next read. Without `--compare-memory` such a write fails the digest, if it comes before the page is sent, and is otherwise lost.

The trace point `memory_notdirty_set_dirty` lies in that window. With a preloaded library that slept for 2 ms in one of 50 of its calls, 7 attempts in 80 moves failed as "written on the source without QEMU's tracking it".
So the race is real. That it caused the first failure is likely, and not proven.

**Fix.** Under emulation, the pages that a scan has named are hashed again after the next scan that names any, or once the guest has stopped, and are sent if they have changed. With the same delay, no attempt failed in 240 moves.

**Test.** `Pages.ThatAnEmulatorStoppedWatching…`.

**Left open.** The first scan names every page, and is not repeated, since that would hash all memory twice. Its page is lost only if the guest never writes to it again in that attempt. A guest that goes in QEMU's own stream has the race as under plain QEMU.
KVM tracks writes in another way.
