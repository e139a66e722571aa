# A drain never started between two controllers that could not reach each other

Both reached the store and every host. A drain of a host that was not attached to the planner started nothing, and
blamed a lack of room.

A migration starts only once the planner has its source's echo of the clock, and that crossed controllers only by
gossip.

While a live controller has not heard another's gossip for a second, that one puts the heartbeats that hold an echo in
its member record. They count only if the echo shows them to be under a second old. A drain that waits for an echo now
says so.

The reproduction of this name shows it.

A member record has a new field, of up to 64 KiB, which is empty while gossip works. A drain's weights still go only by
gossip.
