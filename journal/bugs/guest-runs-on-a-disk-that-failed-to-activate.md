# A guest ran on a disk that QEMU had failed to activate

**How it showed.** One read of a qcow2 image failed in a handover. The migration completed, and every later request to that disk
failed. Found by an independent test of real guests.

**Cause.** QEMU reads a qcow2 image's tables again as `cont` activates it, and drops the node's driver if it cannot. The next
`cont` meets a node with no driver, sets no error, and runs the guest. Baton repeated `cont` until it succeeded. After a cancelled
migration QEMU activates by itself, so there not even the first `cont` is refused.

**Fix.** After a refused `cont`, and after any switchover, Baton asks for the nodes before the next `cont`. One with no driver is
replaced: `blockdev-add`, `qom-set` of the device's drive, `blockdev-del`. A guest whose image QEMU has marked corrupt is not
paused at all, since that image could not be opened again.

**Test.** `tests/qemu/test_disk_faults.py`.

**Cost.** An undone switchover takes one more round trip to QEMU. If the source's mount was replaced, the image never comes back,
and the guest stays paused until it is restarted.
