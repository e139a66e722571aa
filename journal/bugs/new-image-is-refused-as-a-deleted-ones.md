# A new image was refused as a deleted VM's

**How it showed.** On FUSE over ext4, a VM and its image were deleted, and the next image "belonged to" that VM. Found by an independent test of
[the fixes to disks](../what-opens-a-disk.md).

**Cause.** It had the deleted file's inode, and the storage gives no time of creation, so the index took it for that file under a new name.

**Fix.** On such storage a file also gets its last name as an extended attribute, and a rename is followed only if that agrees.

**Test.** `tests/storage/gluster/moving_guest.py`.

**Cost.** With neither times of creation nor extended attributes, a plain rename is not followed.
