# An absent spare kept room from being made

**How it showed.** A fenced host's VM stayed down, though one small move would have made room. Found by an independent test of rollouts.

**Cause.** The room of an unreachable host counted as being on its way.

**Fix.** Only migrations off hosts that are up count. An absent host is waited for only if no room can be made.

**Test.** The script of this name, and `PromisedRoomTest.RoomIsMadeThoughAnUnreachableHostHasSome`.
