# A confirmed write was lost to a bad bit in its length

**How it showed.** As in [bad-last-entry-is-lost-beside-a-full-disk](bad-last-entry-is-lost-beside-a-full-disk.md), but the bit
was in the frame's length. A review of the earlier fix found it.

**Cause.** A last frame that reaches past what was written passed for torn, so its disk vouched for the store.

**Fix.** If a record with the right checksum follows that header, the frame was written whole, and the log counts as garbled.

**Test.** The script of this name.
