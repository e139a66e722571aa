# A cached size hides a guest's last writes

**Found by** an independent test of storages.

**How it showed.** On FUSE mounts that cache attributes, and that `baton storage check` passes, a guest grew its qcow2 image during its copy. On the destination it read zeros from those synced blocks.

**Cause.** The destination opens the image as the attempt begins. At the takeover QEMU asked for its size, got the cached one, and took all beyond that for zeros. Baton's own reads force fresh attributes, and the check tests those.

**Fix.** Once the source has made its last flush, the destination forces fresh attributes of each qcow2 disk that the guest writes, and the attempt fails if it cannot. So QEMU gets what the check has tested.

**Cost.** One request of the storage for each such disk, in the pause. A thread makes them while QEMU loads the devices, and the prediction does not count them.

**Test.** `storage-check-passes-a-mount-that-loses-writes`.
