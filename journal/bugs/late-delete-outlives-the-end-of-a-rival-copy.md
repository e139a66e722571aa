# A late deletion ended the copy that the operator had kept

**How it showed.** Two copies ran after a restore. `vm delete` of the recorded one was held up, and the operator ended the other
instead. The first command then ended the last. A review of [the fix for late endings](late-end-ends-the-adopted-copy.md), by
reading, found it.

**Cause.** To end a copy changed nothing that the recorded VM's etag stands for.

**Fix.** It gives that VM's etags a new identity, as an adoption does. Where there is no record, it refuses earlier endings and
adoptions of that name.

**Test.** The script of this name.

**Cost.** Of two copies of one name, the second can be ended only from a new listing.
