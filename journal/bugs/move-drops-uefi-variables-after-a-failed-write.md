# A move drops UEFI's variables after a failed write

**Found by** an independent test of migrations.

**How it showed.** A guest set a variable during its copy, while the storage was full. It arrived without it.

**Cause.** QEMU does not track writes to flash, so a change must fail the attempt. Baton saw a change only by its sync, and a write that fails has none.

**Fix.** The shim counts each write of the flash that it does not leave out, whatever its result. After one has failed it counts those too, since the file no longer shows what the guest has. The next attempt carries the change, and its destination saves it.

**Test.** `move-drops-uefi-variables-after-a-failed-write`.
