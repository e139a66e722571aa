# A hard link gave one disk to two guests

**How it showed.** While one guest was stopped, another started on a second name of its disk, and overwrote what the first had synced. Found
by an independent test of real guests. A rename did the same, a kernel or initrd skipped the check, and an owned qcow2 disk could be opened
raw through a link.

**Cause.** The owner was recorded for a path.

**Fix.** A start looks for records under every name of the file. An index by inode leads to its last name and format, and a file with
several links has the folder searched. See [What opens a disk](../what-opens-a-disk.md).

**Test.** The script of this name, and `tests/qemu/test_images.py`.
