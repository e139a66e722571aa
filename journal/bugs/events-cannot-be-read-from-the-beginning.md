# Events could not be read from the beginning

**How it showed.** Once other events had been erased after a page of failures, a read with no cursor got one page and then `OUT_OF_RANGE`. Found by an independent test.

**Cause.** A page token was judged as a cursor is, against erasures from before the read began.

**Fix.** Such a token names the last erasure that its read knew of, and holds until there is another.

**Test.** The script of this name, and `AReadFromTheBeginningIsRefusedOnlyIfEventsAreErasedAheadOfIt`.
