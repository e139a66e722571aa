# Two imports of one name swapped a disk

**How it showed.** An independent test of imports ran two at once, each of a domain `db` with a disk `db.raw`. The one that succeeded booted 10 MiB of the other's disk.

**Cause.** Both copied to one temporary name. The second replaced the file there, and the first then gave that its final name.

**Fix.** Each copy has a temporary name of its own, and a lock on a byte that QEMU does not use. The next import removes the temporary files that nobody has locked.

**Test.** The script of this name, and `test_of_two_imports_of_one_name…` in `tests/qemu/libvirt/test_import_files.py`.
