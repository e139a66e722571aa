# A founding that was only announced let an abandoned disk win

**How it showed.** The power failed when only the founder had stored its new term. A loss was accepted on that disk, and that
store was given up. The other disks founded a store and confirmed writes, which were lost when the abandoned disk was mounted
again. A tester of the store's fixes found it.

**Cause.** The abandoned disk had [recorded the announced term as replaced](abandoned-store-outranks-its-successor.md), and the
others later chose the same number.

**Fix.** Within a branch, only terms that a log has are recorded and compared.

**Test.** The script of this name, and `MemberRules.ATermThatWasOnlyAnnouncedReplacesNoStoreThatIsLaterFoundedWithIt`.
