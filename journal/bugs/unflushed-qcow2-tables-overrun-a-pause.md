# Unflushed qcow2 tables overrun a pause

This is how it stood at 0.3.0. [Making QEMU's syncs for it](../syncing-disks.md) has ended what was open, and its tests pass.

**How it shows.** A guest has written all over a thin disk without syncing. On slow storage, its pause takes seconds. Found by an independent test of real guests.

**Cause.** QEMU keeps changed tables in its own memory until it flushes. Baton flushes only the file ahead of the pause, which neither writes nor counts them.

**The attempt.** Commits 16b8e1ad and 89f74654 had QEMU itself flush each disk throughout an attempt. The monitor's flush holds up the guest, so the request went to QEMU's NBD server.
The script's pause fell to 33 ms. An independent test then found three faults, and the change was undone.

| Fault | Why |
| --- | --- |
| A guest's sync succeeded though a block was lost | Storage reports a failed write-back once, to the next sync of that descriptor. That was now Baton's |
| A guest's reads stood still for 8 to 10 s of 15 | Probably because qcow2 holds its lock while it syncs |
| Four busy disks were refused at a budget that they had met | Each flush was counted twice |

A write-through cache was not tried: a guest that had learned to send no flushes could move to a host of 0.2.0, which needs them.

**Tests.** The script of this name is expected to fail. `flush-ahead-swallows-a-write-error` and `flush-ahead-holds-up-the-guests-disk` guard against the failed fix.
