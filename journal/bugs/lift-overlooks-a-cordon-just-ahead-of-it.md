# An uncordon was confirmed, and left its owner's cordon standing

**How it showed.** A cordon given to one controller reaches the store a few milliseconds before an uncordon given to another. We do not know who first saw it: the fix came with no record.

**Cause.** The uncordon was planned from a mirror that lacked the cordon. A later cordon is refused by the uncordon's decision, and an earlier one refuses the uncordon, but this one did neither.

**Fix.** The write is conditional on no new wide cordon, and on the bookings of its hosts. A stock etcd allows 128 operations in a write, so the bookings are checked only for up to 16 hosts.

**Test.** `LateRequestTest.ALiftIsRefusedIfItsOwnersCordonReachedTheStoreJustAheadOfIt`, which fails without the fix.
