# A garbled message escaped the bound on parsing

One heartbeat of 4 MiB took a controller from 31 MiB to 254 MiB. The same trick worked on a peer's frames.

The walk that measures a message stopped at garbled bytes, and assumed that the parser would too. Protobuf lets a part
run past the end of the part that holds it, and objects only when it has built all of it.

A message that cannot be measured to its end is now refused unparsed, and so is a part that is longer than its holder.

`tests/reproductions/security/garbled-message-escapes-its-measure.py` and
`Frame.IsRefusedUnparsedIfAPartRunsPastTheEndOfWhatHoldsIt` show it.

A garbled request of over 1 KiB is now `INVALID_ARGUMENT`, where it was `INTERNAL`.
