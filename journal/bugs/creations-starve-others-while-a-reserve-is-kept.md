# Creations starved others while a reserve was kept

**How it showed.** Twenty creations a second through one controller kept another, further from the store, from creating any VM. Found by an independent test of
[the fix to the reserve](reserve-overlooks-promised-room.md).

**Cause.** The controller that has the reserve's booking always passes. Any other needs a round trip in which nobody books.

**Fix.** A creation or a rollout that has lost for a second writes the key with no condition, and the others wait for two seconds. Booking only near the reserve would
be cheaper, but nothing bounds what other controllers have in flight.

**Test.** The two tests of turns in `PromisedRoomTest`.
