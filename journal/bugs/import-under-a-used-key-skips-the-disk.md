# An import under a used key skipped its disk

**How it showed.** An independent test of [the fix for repeated imports](import-deletes-the-disk-of-the-vm-it-made.md) imported two domains of one name with one key. The second copied nothing, exited with 0, and advised undefining the domain.

**Cause.** A repeat takes its images' names from the VM that exists, so nothing in the request told the two domains' files apart.

**Fix.** The request also names the originals: their paths, and for those outside the folder of images their inodes, sizes and times. That goes in `host_group`, which controllers of every release only compare. The controller then refuses the key.

**Cost.** A repeat is refused too if an original has been changed or removed since.

**Test.** The script of this name, and `test_another_domain_is_no_repeat…`.
