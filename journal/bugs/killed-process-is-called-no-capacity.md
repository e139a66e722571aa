# A process that was killed in setup was reported as `no_capacity`

**How it showed.** A destination with room to spare gave that reason.

**Cause.** Any end of the process before it was receiving was taken for a lack of room.

**Fix.** A process that finds no room, or cannot be started, says why. One that ends without a word is `peer_lost`.

**Tests.** `DestinationTest.DoesNotCallItALackOfRoomWhenItsProcessIsKilledInSetup`.

**Cost.** None.
