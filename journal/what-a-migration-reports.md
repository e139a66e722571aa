# What a migration reports

Each of these was found by an independent test as an operator.

**Bytes in a socket were progress.** Behind a wrong MTU each attempt wrote 128 KiB into its sockets, and the planner doubled the deadline for it, again and again. `sent_bytes` now counts what the destination has confirmed,
until it has all. A second field was turned down, since every reader of the old one wanted this. The deadline also needs 64 KiB more than it last saw, some of it from the present attempt, and a path that is not blocked:
small chunks may pass, and so may the first part of a copy.

The script first dropped packets of over 1,500 bytes on a link with that MTU. That drops only the kernel's merged packets, and single ones are sent again and pass: 0.3.0 too carried 10 Mbit/s that way, for which a longer deadline is right.
It now drops those of over 1,400, as `path-drops-large-packets` does.

**A throttled move was a short pause.** A guest lost 4.9 s, and every report gave 28 ms. One function now sums the loss for all of them. A migration completes before its source's tally is in, and the last
heartbeat can be older than the whole throttle. So the figure travels with the last state, and reaches the record with the destination's claim.

**A livelock's figures denied it.** "The guest dirties at least 49 MiB/s and a cap holds it to 115" took the hot set over a round's length for a rate, which is only a lower bound. The text now gives what a round sent and left, and blames a cap only if the round came near it.

**One migration was counted twice.** A planner counted it and then wrote its tally. If that write was lost, the next planner did both again. Now the write marks it as counted, and only the planner whose write commits counts it.
A write whose outcome stays unknown may leave it uncounted. That this is what the recorder once saw is likely, and not proven.
