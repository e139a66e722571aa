# A guest boots from a copy that was made while the storage's mark stood still

**How it showed.** A copy that was made just before a stop, or while no controller was up, passed for the original. It was a known issue, and a review of the design showed that its proof covered only a power cut.

**Cause.** Only a timer in the controllers raised the mark.

**Fix.** [Each guest's own mark](../each-guests-own-mark.md) rises at its stop, and names its file's inode until then.

**Open.** A snapshot that keeps inodes, if the guest then dies with its host before the storage's mark is next recorded.

**Test.** `test_copied_storage.py`, whose last test is expected to fail.
