# A renamed disk, and a replaced kernel, passed for other files

**How it showed.** On storage with neither times of creation nor extended attributes, another VM could take a stopped guest's disk
after a rename. A guest of 0.2.0 could move onto an older file that had been renamed over its kernel. Found in a review of the
fixes for images.

**Cause.** Where nothing told two files apart, both checks let the operation through.

**Fix.** A file with a recorded inode number, whose last name is gone, counts as that disk unless something shows otherwise. An
old guest's kernel counts as its own only if neither it nor its folders have changed status since the guest started, or if QEMU
has the same bytes in its memory.

**Test.** `tests/qemu/test_images.py`. An older copy with the very same bytes still passes, which the guest cannot notice.

**Cost.** On such storage, a new image that reuses a deleted disk's inode is refused until the old link is removed. If the agent
may not read QEMU's memory, an old guest whose kernel was touched must restart before it moves.
