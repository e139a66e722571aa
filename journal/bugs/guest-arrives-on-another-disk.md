# A guest arrived on another disk than the one it left

**How it showed.** A link to a running guest's disk was pointed at another image, or a copy was renamed over it. The next migration
completed, and the same boot of the guest read 0 where it had synced 11. Found by an independent test of real guests.

**Cause.** Each host looked the name up for itself, and nothing compared the files.

**Fix.** Each name is opened once, and QEMU is given that descriptor. The source sends the identities of its kernel, initrd and disks with
the last of the state, and the destination refuses others. The source also checks the names as each attempt begins, which ends the usual
case before any pause. [What opens a disk](../what-opens-a-disk.md) has the options and the costs.

**Test.** The script of this name, also with `--rename`. `tests/qemu/test_images.py` has each kind of image, a name that changes back, a
name that differs between hosts, and a source of 0ce8a3db.
