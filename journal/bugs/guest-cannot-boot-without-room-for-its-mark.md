# A guest cannot boot without room for its mark

**How it showed.** `images` was full, or read-only with a writable subfolder. `vm restart` ended the guest, and no host booted it again. Found by an independent test of [guests' marks](../each-guests-own-mark.md), which caused it.

**Cause.** A mark that could not be raised failed the start.

**Fix.** If the folder has passed the check, the guest boots under its recorded mark, and its host keeps trying to raise that.

**Open.** Until it succeeds, a copy can pass for the original, as it could before guests had marks.

**Test.** The script of this name, with and without `--read-only`.
