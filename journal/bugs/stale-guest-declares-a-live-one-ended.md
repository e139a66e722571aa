# A stale guest could declare a live one ended

**How it showed.** Found by a review of the design, by reading. A hidden guest's host is fenced, and a rollback gives its replacement the same epoch. If the hidden one powers off, it writes the end file of the live one, which is proof for any later claim.

**Cause.** Whether a claim names a process was decided in three places. The note of a power-off ignored the first token. The watch for a false fence went by the token alone, so two that were both 0 matched whatever their epochs.

**Fix.** `storage/holders.h` decides it for all three. `Claimant` now also asserts what it knows of a claim that it is about to write, and of its own state. No assertion depends on a file's content or on a peer.

**Test.** `GuestsStorage.AStaleGuestThatPowersOff…`.
