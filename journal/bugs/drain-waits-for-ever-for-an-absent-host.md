# A drain waited for ever for room on a host that was gone

**How it showed.** A drain or a queued migration whose only room was on an unreachable host never ended. The simulator lifted
its cordons to get past that. The round's first list of bugs found it.

**Cause.** Placement hoped for every unreachable host that had a free slot, however long it had been away.

**Fix.** It gives up on a host that has been unreachable for 30 minutes of the cluster's time. The migration fails with
`no_capacity` and names that host, and the drain ends incomplete. The simulator now waits for that, and lifts no cordon first.

**Test.** `RestoreTest.ADrainGivesUpOnRoomThatHasBeenAwayForHalfAnHour`.

**Cost.** A drain must be started again if such a host returns later.
